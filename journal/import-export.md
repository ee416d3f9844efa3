# Import and export

**Problem.** A gigabyte must go in and out with bounded memory, a broken input must change nothing, and one transaction may change
only 256 MiB. The options were reasoned about; the chosen ones are measured below.

| Where an upload is converted | Verdict |
|---|---|
| Run a dump on the database's own object | It needs many commits, so a failure would leave half a database. Dumps of FTS5 tables also need `writable_schema`. |
| Stream a file's pages straight to the shard | A corrupt file would be found only after three replicas had stored it. |
| A scratch file on the edge, checked whole, then sent as one commit | Chosen. It costs the edge's disk, and the steps do not overlap. |

A dump runs with defensive mode off, and so can corrupt its own file. Its result therefore gets the same checks as an uploaded file.

SQLite finds where a dump's statements end, in a window twice as long as the longest statement. Asking `sqlite3_complete` after each
line would be quadratic in a long value with many lines.

**Real exporters' dumps** were refused whole, where the shell prints an error and goes on. Going on after *any* error would lose rows
without a word, so each habit is allowed for by name, and only after SQLite has refused the statement: a sound dump pays nothing.
Trying the shell (3.40 and 3.53) and reading DB Browser's exporter found more than had been reported. The worst was silent: a dump that
adds a row to `sqlite_sequence` without emptying it leaves two counters, and SQLite uses the lower. Still refused, as by the shell
itself: the bare `Inf` that the shell 3.53 writes for an infinity.

**Line ends.** The first version turned every CR into LF once the file had no lone LF, which changed `'c<CR>d'`. Now only the file's own
line end is replaced, and only if it occurs outside quotes.

Other page sizes are converted with `VACUUM INTO`. A plain `VACUUM` may renumber rowids, which breaks a full-text index over another
table's content. Dumps spell out rowids for the same reason.

**A wrong guess:** that 18 digits bring any real back exactly. Of 25,000 random bit patterns SQLite 3.40 misread about 60, all
below 1e-290. Those are now written as a product with a power of two.

## Measured before release 0.1.0

`flotilla db import` and `db export`, once each, on a local cluster of three sites, with a file of 1.06 GB (2 million rows and an index) whose
dump is 1.53 GB. The machine is that of the benchmarks, at a load average of about 50.

| Import the file | Export the file | Export a dump | Import the dump | Peak resident memory of a node |
|---|---|---|---|---|
| 50 s | 14 s | 23 s | 63 s | 1,156 MiB |
