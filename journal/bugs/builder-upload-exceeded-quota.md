# A builder uploaded an index that exceeded the quota

**Symptom.** The statement failed at the commit of its build, after the builder had uploaded the whole index. A database at its quota could thus fill the store for the others.

**Cause.** The quota counts no extent before its commit, and only the primary's own uploads checked it earlier.

**Fix.** The command `Upload` has the bytes that the quota leaves. The builder uploads nothing if the index is larger, and the statement fails with `disk_full`. The check at the commit remains, because the database can grow during the upload.
The size in the builder's status was rejected as the source, because it can be older than the last pages of the build.

**Test.** `index_that_exceeds_the_quota_is_not_uploaded`.
