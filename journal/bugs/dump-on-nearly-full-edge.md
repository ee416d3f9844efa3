# A dump is refused at an edge with a nearly full disk

- **Promise:** F20, against P25
- **State:** open
- **Test:** `e2e/known/dump-on-nearly-full-edge.mjs`, expected to fail
- **Cost:** none

The soak of seed 301 showed it once: with 200 MiB free on every node, the dump of a 40 MB database got 503. Nearly full disks excuse no failed read.

**Cause.** An edge copies the database to its own disk to dump it, and past 32 MiB refuses to leave under 1 GiB free. That is promised too (P25), since a host's store may share the disk.

**Not built.** Taking more of the disk breaks P25. Keeping both needs a dump that reads its pages from the shard as SQLite asks for them, with a round trip for each run of pages, through failovers and moves.
An export needs no disk, so `sqlite3` can dump its file.
