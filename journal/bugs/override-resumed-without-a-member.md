# An override that was finished late lost writes from after the order

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `HeirTest.itWaitsForANodeThatTheOperatorCountedOn` and `itWaitsForOneWhoseDiskHasHungSince`
- **Cost:** If a node fails for good during an override, and another distrusts its disk, the operator must repeat the command.

The simulator's seed 25198 showed it at 4b860bc0. An override was ordered with all three members present, and its sequencer failed before the fence.
The members knew nothing of it, elected a leader, and committed three more entries. One of the two that had the last entry then lost its disk, and the other was cut off.
The next sequencer finished the override from the third. Only one disk had been lost, and the operator had given up no node.

**Cause.** The consent was stored as a position: anything after the best log at the time of the order could go. That included all that was confirmed later.

**Fix.** The consent also names the nodes that answered the survey. The heir is chosen only if all of them have been fenced, or with the proof that a healing needs.

We first thought of refusing only when an empty member's *floor* shows a later entry, as it did in this seed. That is luck: a member that loses its disk once more has no floor.
