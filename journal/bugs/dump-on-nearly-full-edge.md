# A dump was refused at an edge with a nearly full disk

- **Promise:** F20, against P25
- **State:** fixed
- **Test:** "an edge whose disk takes no copy gives the same dump" in `e2e/src/transfer.test.ts`; each dump of `ConversionTest` is now made both ways
- **Cost:** On such an edge, a round trip to the shard for each run of 4 to 128 pages, and about 9 MiB of memory for each dump. It holds the history while it lasts, as an export does.

The soak of seed 301 showed it once: with 200 MiB free on every node, the dump of a 40 MB database got 503. Nearly full disks excuse no failed read.

**Cause.** An edge copies the database to its own disk to dump it, and past 32 MiB refuses to leave under 1 GiB free. That is promised too (P25), since a host's store may share the disk.

**Fix.** If the disk refuses the copy, the edge gives it up, and SQLite reads the snapshot through `RemoteFile`, with the calls and the lease of an export. The few pages that a dump writes stay in memory.
One failed read fails all later ones, since `quick_check` might take it for a finding.

The script, with a disk of 700 MiB, failed before and holds with the fix.

**Its limit, by reasoning.** The dump's first pass has 1 s for each MiB. A large database whose pages are in no order can miss that at an edge far from its shard, and gets an error that says so.
