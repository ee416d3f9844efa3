# Restoring in place

**Problem.** A branch from the past has another URL and other tokens, so an undo meant repointing the app.

| Option | Verdict |
|---|---|
| Point the database at a new layer over the wanted revision | Constant time, but only within a shard. A layer is named by its database's number in every key, and garbage, moves and history would all have to follow a chain of layers. Not built. |
| A mark that hides the versions since the wanted one | Constant time, but only for the database's own past. Every reader, branch and move would have to carry the marks. Not built. |
| Stop the database, and commit every page | Simple, but the pause and the history follow the size. |
| Compare while it serves, then commit the pages that differ | Chosen. It is an ordinary commit, so history, moves, usage and failover needed no change, and it works across shards. |

At first it compared every page, so the call took time in proportion to the size, though the pause did not. That was measured on a local cluster on six cores of a busy machine, undoing an update of ten rows while a client read every 2 ms; three runs each, after a first three that took up to 106 ms for 1 MB:

| Size | The call | The longest read |
|---|---|---|
| 1 MB | 22 to 37 ms | 17 ms |
| 40 MB | 340 to 545 ms | 27 ms |
| 400 MB | 1.3 to 1.7 s | 23 ms |

The first version stopped the database at once, and so refused the requests that were under way. It now lets them end first.

## Knowing which pages to compare

| Option | Verdict |
|---|---|
| Compare the versions in the pages' keys | It still walks every page. Not built. |
| An index of pages by commit | One more put for every commit, and one more thing for garbage and moves to follow. Not built. |
| List each commit's pages in its packed revision | Chosen. It needs no new key, and expires with history. A database of up to 1 MiB lists nothing, and pays one byte a commit. |

A branch already had an index of the pages that it wrote, which makes publishing one as quick. Undoing ten rows at 400 MB went from 1.3 to 1.7 s
to 10 ms, on a quieter machine. The cost to a larger database's commits, which fill a history record about twice as often, is not measured.

**Still missed:** a large change. A freed page is stored as zeros, so undoing a `DROP` writes the whole table again, at about 40 MB a second.
Only the two constant-time options above would mend that.

**Found by timing it:** a restore held its two revisions for a minute after it ended, as an export does. A run of undone `DROP`s of 40 MB held the
account's history at over twice its bound, and its writes got `BLOCKED`. A restore that succeeds now lets go at once.
