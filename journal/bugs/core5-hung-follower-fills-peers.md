# One hung disk filled the sound hosts' disks

- **Promise:** F3, F8, O20
- **State:** fixed
- **Test:** `HealingTest.aFollowerWhoseDiskHangsIsKeptLittleMoreLogThanADeadOne`
- **Cost:** A follower that stores nothing for 5 s may need a snapshot where the log would have done.

An independent test of the core found it. One host's syncs hung. After 1.5 GB of overwrites the two others were in their reserve, and another account's insert got `BLOCKED`. With that host dead, nothing was refused.

**Cause.** Heartbeats are answered without the disk, so the follower passed for one that is catching up. For those a shard keeps 1 GiB of log, however tight its disk is.

**Fix.** A follower that is behind, and has taken neither an entry nor a chunk of a snapshot for 5 s, is kept as much log as a silent one.

**Safety.** Only applied entries are cut, and a follower that lacks them gets a snapshot, as before.

**Not done.** Lowering the 1 GiB on a tight disk for a follower that does get further: a long snapshot of a busy shard might then never catch up.
The hung follower [loses its vote](core5-hung-follower-keeps-vote.md) by a separate fix.
