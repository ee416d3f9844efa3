# A member whose disk hung kept its vote, so a later reboot of the others stopped every shard

- **Promise:** F3, F9, F10, B7
- **State:** fixed
- **Test:** `HungDiskTest.theOthersRecoverFromAPowerCutWithoutIt`, `itLosesItsVotesWithNoFailedWriteAndGetsThemBackWithItsDisk`
- **Cost:** A sync every second on each node, where it was every 5 s. A hung host loses its vote after about 26 s, where a dead one does after 15 s.

An independent test of the core found it. One host's syncs had hung for 30 s when the other two lost power, and every shard then waited to hear from it.

Heartbeats are answered without the disk, and each reply made the leader count the member as present. Its answer to a probe does wait for the disk.

`DiskProbe` calls the disk hung once none of its syncs has completed for eight periods of a second. It counts periods, so a pause of the process is one. While that lasts:

- A follower answers a heartbeat only by confirming its round. The leader counts it as silent in all but the question whether it still has a quorum. It does not stand for election.
- A leader changes no members, and hands over after 2 s. If no hand-over succeeds in 5 s during which the others could go on alone, it steps down.
- The host fails the placer's poll.

The first try timed a single sync, with its wait behind the one before. On a real cluster with syncs of 2 s, it called the disk hung for a second as the node caught up after a pause.

Three simpler designs were rejected on paper, and not run:

- Dropping every Raft message, or stopping the process. When storage that all hosts share stalls, every leader would go, and reads with it. `leadersStayWhileEveryDiskStalls` guards that.
- Handing over at once. In such a stall the successor may not know yet that its own disk hangs, and could never store its vote.
- Counting the stall towards being away. The first disks to return would take the vote from one that is a moment later. So that time counts only while the group can commit.

Only a hung sync is noticed. A read that blocks the loop makes the node silent, as a pause does.
