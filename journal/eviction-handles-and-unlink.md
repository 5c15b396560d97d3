# Eviction, segment handles and unlink

## Problem

Any process may evict a dirty page of a building relation. Its write has three steps: read the
relation's state, obtain a handle of the segment file, and `pwrite`. The build can commit or abort,
and its files can be deleted, between any two of them.

| The build ends after the evictor has | Result without a protocol |
|---|---|
| read `Building`, no handle yet | `open` fails with ENOENT and an unrelated query fails; with `O_CREAT`, an orphan file and a lost page |
| read `Building`, handle cached | `pwrite` succeeds on an unlinked inode: the page is lost silently |
| written, after the publisher read that page | the store keeps the older image |
| gone idle with a cached handle | the unlinked file keeps its blocks; after a rebuild under the same number, the handle names the wrong file |

## Options

These were reasoned about, not built.

1. **Treat ENOENT as "now permanent".** It misses the cached handle, and after an abort it sends an
   unlogged page to the store. A missing file is not evidence (C3).
2. **Make every process close its handles before the unlink.** Completion then waits for idle and
   paused processes that have nothing to do with the build.
3. **One node-wide lock around staged writes.** Correct, but a finishing build stalls all others.
4. **A reader count per relation.** 64 evictors contend for one cache line, and the count of a killed
   process cannot be recovered because it names no owner.
5. **A fence per relation whose shared hold is announced in the process's own slot**, with the state
   rechecked under it. Chosen.

## Choice

- A handle is opened and used only under the shared fence, after the recheck of generation and state.
  The handle cache takes the fence guard as its key, so code cannot reach a file without one.
- The state leaves `Building` before the fence is drained, and files are deleted only after the drain.
  A writer that entered earlier finishes on a file that exists; a later one sees the new state and
  goes to the log or discards its page. No evictor can observe a missing file.
- File names and handle keys hold the generation, which is never reused. A stale handle is therefore
  harmless and needs no invalidation message; the process closes it at its next page operation
  ([resource-growth.md](resource-growth.md)).
- Deletion truncates in paced steps and then unlinks. Truncation frees the blocks although idle
  processes keep the inode open.
- Only `extend` creates files, and it allocates their blocks. An evictor's `pwrite` needs no new
  space, and each process keeps a spare descriptor, so that `open` can succeed at the limit.
