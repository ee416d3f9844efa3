# A leader whose clock stood still in a pause answered a stale read

- **Promise:** B9, D1
- **State:** fixed
- **Test:** `ElectionTest.aLeaderWhoseClockStoodStillConfirmsNoRead`, `aReadWaitsForAQuorumButNotForAHeartbeat`
- **Cost:** Each read takes a round trip to a follower, and none is answered off the node's loop. Over loopback, against 923f892 in alternating runs: 21% fewer queries a second with 32 clients, as many with 256, 14% fewer hot reads, and a read's p50 of 2.1 ms for 0.76. A warm read allocates about 2,000 bytes, not under 500.

It was known bug 2.1, and an independent test of disks showed it with a library that takes a pause off one process's monotonic clock, as a suspended virtual machine may.
A lease is a promise about time, and the leader cannot tell that its own clock has stopped.

Leases are gone. `Leader.askRound` names a round that has not been sent yet, the next turn of the loop sends it, and a read is answered once a quorum has echoed it in the leader's
term. Heartbeats carry rounds too, which makes up for a lost one. The old wait for "a heartbeat later than the read" compared times, and so was a lease itself. A recovering learner's
word from the leader, and a backup's claim to a time, now rest on a round as well. The first test failed before the fix, with a stale read, and the script holds.

Set aside, on paper:

- **One round for a whole transaction.** Its snapshot would be right, but a deposed leader would go on answering its statements after a delete or a rotation had been acknowledged.
- **Leases as a switch.** Every test would have to run both ways, for a setting that gives wrong answers.

Votes are still held for 240 ms after a heartbeat, now only so that one member cannot depose a leader that is well. The simulator's check of that is unchanged but for its name.
