# A page of an older file enters the WAL

**Open.** Found by an independent test by a model, from the limits of the [verified renewal](base-copy-trusted-local-files.md).

One file of a local table is replaced by an older version, and a session changes one of its pages before a renewal has seen that. The server logs the older page as a full-page image.
A restore and each standby then lack the commits that the page lacked, although the store had them. Stock PostgreSQL passes such a page to its standbys and its archive in the same way.

| Option | Why not |
|---|---|
| Data checksums | The older page has a valid one. |
| A stamp for each file | It needs a write for each changed file in each checkpoint, and misses a single lost write. |
| Compare the LSN in each image with the page's previous record, in the renewal | The image is in the WAL by then, and redo applies it. It could only report the loss. |
| Keep the last LSN of each local block in shared memory, and check each read | It closes the hole, at the cost of a map as large as the local relations, which each start must rebuild from the base copy and the WAL. |

Relations in the store's tablespace have no such file, and a whole older disk is refused.

**Test.** `known_issue_page_of_an_older_file_enters_the_wal`.
