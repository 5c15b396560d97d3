# A failed producer made an import commit half a relation

**Found by** an independent test by a model: `gzip -dc damaged.gz | pagestage build import --replace -` replaced a relation of 1,024 pages
with about half of them, and exited with 0.

**Cause.** The import took the end of a pipe for the end of the input. It refused an empty input and a partial page, which were two special cases of the
same fault. `gzip` writes 32 KiB at a time, so its partial output is always whole pages. The manual stated the behaviour instead of preventing it.

**Options.**

| Option | Outcome |
|---|---|
| `set -o pipefail` in the manual | The shell learns of the failure after the commit. |
| Refuse a replacement that is smaller than the live relation | A rebuilt index is usually smaller, and a new relation has nothing to compare with. |
| Require a length only with `--replace` | It breaks fewer scripts, but other nodes would still read a truncated new relation that was reported as committed. |
| Run the producer as a child process | It also sees a failure after the last page, but adds a second way to name an input, and does not cover a pipe from another machine. |
| Require the length of every input that has none | Chosen. |

**Fix.** The page count is fixed before the build begins: from the sizes of regular files, standard input included, or from `--page-count`. The build commits only
with exactly that count. The count is also the declared size now, so an import from a pipe reserves its staging space like any other.

**Test.** `stream_commits_only_with_its_declared_page_count`. Without the two checks, its first case commits.

**Limit.** A producer that writes the declared number of wrong pages is not detected, as a file with wrong contents is not.
