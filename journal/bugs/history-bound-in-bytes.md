# History went before its period, though the disk had room

- **Promise:** U25
- **State:** fixed, but for a limit
- **Test:** `HistoryTest.historyLastsForItsPeriodHoweverMuchIsRewritten`, `HistoryBoundsTest` and `limits.test.ts`
- **Cost:** An account that rewrites much now fills up to a quarter of a disk, so its shard's snapshots, scrubs and backups and its databases' moves are larger. Not timed.

A review of the stated limits found this one to be false. It argued that a disk is finite, but an account's history was cut at 256 MiB and four times its storage, however empty the disk was.
With a bound of 1 MiB, 30 rewrites of a 100 KB row cost the test its oldest commits on a disk of 1 TiB.

**Cause.** The trimmer applied two bounds each by itself: the account's, and the shard's allowance of the disk.

**Fix.** Nothing is cut until the shard passes its allowance. The account's bound then only decides whose history goes first. The trimmer no longer follows each account's totals.
Shards that want much now share equally what the others leave. Before, one that had taken the whole budget left each other shard only the budget divided by the number of all shards.

The tests of a history that a reader holds now give the disks a small allowance, and assert what they did before. Two tests that demanded a cut on an empty disk were replaced.

**The fix caused a bug,** which its independent tester found. The allowance was a share of the leader's disk, so one account's history filled a follower's much smaller one, and other accounts' writes were refused.
A host that is short of room now reports its disk's size, and leaders go by the smallest for an hour. `DiskRoomTest.historyKeepsToItsShareOfAFollowersSmallerDisk` shows it. A follower of the earlier release reports no size.

**Left.** Once histories fill their quarter of the disk, either old history goes or writes are refused. Refusing would stop an account that rewrites a small database quickly for the rest of the day, so that was not tried.
Nor was a larger share: RocksDB frees room only by compacting, which needs room.
