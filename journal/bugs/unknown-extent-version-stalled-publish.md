# A publish waited for store nodes that did not know its extent version

**Symptom.** A writer with extent version 2 published to store nodes that knew only version 1. The publish waited, and returned no error.

**Cause.** A node reported every extent that failed validation as `Corrupt`. The writer then validates its own copy, finds it intact, blames the network or that node, and sends it again.

**Fix.** An unknown version is `InvalidRequest`, which the writer treats as final. The header has the version's complement, so a damaged field is not taken for another version.
A limit on repeated `Corrupt` answers was the alternative. It would abort a build for one node with bad memory, and its error would not name the cause.

**Test.** `extent_of_an_unknown_version_is_refused_and_not_reported_as_damaged`.
