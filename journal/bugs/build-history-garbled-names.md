# The build history lost the non-ASCII characters of names in other encodings

**Found by** an independent test by a model, in a LATIN1 database.

**Cause.** The extension read an index's name as UTF-8, and replaced each invalid byte with U+FFFD.

**Fix.** In other encodings, each non-ASCII byte is stored as an escape such as `\xf6`. A conversion was rejected: it can fail, which would abort the build. Earlier entries stay as they are.
A review by a model found that the escapes of a long schema displaced the index's own name. A name of more than 255 bytes now omits the schema.

**Test.** `build_history_has_byte_escapes_for_a_name_in_another_encoding`.

**Cost.** None.
