# A finished branch got its account's writes blocked for a minute

- **Promise:** U25, U26, D9
- **State:** fixed
- **Test:** `HeldHistoryTest.branchesBlockNoWritesAndHistoryStaysBounded`, `anExportBlocksWritesOnlyWhileItLasts`
- **Cost:** beside branches, history can pass twice its bound by what the account writes in 10 s

**Found by** an independent test of the catalog. The same minute followed a finished export, a dump and a refused restore.

**Cause.** Each snapshot was pinned for a minute, and held history blocked writes whatever held it.

**Fix.** Writes are blocked only for a known reader: a transaction, an export's lease, or a copy or restore that has read in the last second. At twice the bound, any other pin is dropped once it is 10 s old.
The floor then also rises as far as the pins allow. Without that, branches that keep coming would hold back every cut, and with no block the history would have no bound.

**Considered and dropped.** Releasing the pin when the branch is born. Branches share snapshots, are born in other shards, and are refused in many places, so some release would always be missing.
