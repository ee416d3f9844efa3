# A shard stayed stopped for a central outage that began during its healing

- **Promise:** B1, B7
- **State:** partly fixed
- **Test:** `sim.fleet.HealingTest.aHealingEndsThoughTheCentreIsLost`, `itAlsoEndsIfTheHeirThenLosesIts`, `theNextAttemptKeepsTheWritesOfOneThatWasNeverClosed` and `aCutLinkBetweenTheTwoVotersIsHealed`, `OverrideTest.theyHoldTooIfOnlyRoutingReplicasAreLeftToTellOfThem`; for what is left, `anOverrideThatGivesWritesUpEndsThoughTheCentreIsLost`, expected to fail
- **Cost:** A new field and a new call at level 5. A second attempt at a healing waits for the first one's heir, or for every member.

The simulator showed it, in seeds such as 84620.

**Cause.** Publishing an era ends the old one. But only the sequencer could appoint the heir, and only it could tell the new leader that it may serve.

**Fix.** A healing names its heir in the published entry, so the era has one heir whoever takes the steps, and the heir takes them if the sequencer does not (`Inheritance`).
A routing replica answers the new leader if it knows of that entry, or of an override's closing. It may be behind, but all that an override can have lost comes before its closing.
Two voters that reach the sequencer and not each other are now healed too.

**A failed try.** At first the named heir also had to be the best fenced copy. If the absent voter returned meanwhile with as good a log, it won the tie, and the shard waited as before. The proof of no loss is now made for the named heir.

**The second fix.** If the heir restarted too, the shard still waited with all three members up. The test failed for each of three ways to restart.

| The heir has lost | What happens now |
|---|---|
| Its process | The other voter's answer shows that its disk is not one that it had left, so its own log will do. |
| Its machine's memory, or its disk | Once every member answers, the best copy stands in. |

A stand-in gives an era a second heir, while a lost disk may hold the first one's entry. So every heir's log must end in the term that the healing names, or in a later one that is committed. Two first entries at one index then follow the same history.
A later attempt also took the heir's unchanged disk as proof that its era had not served. The heir may now have served from another disk meanwhile, so that takes its unchanged process (`soItDoesIfTheHeirReturnsToTheDiskThatWasNamed`).
An heir that stays down is a [second fault](history-second-fault-no-vote.md), which a sequencer could not heal either.

**Left.** An override that may give writes up still needs the sequencer until its era has a leader.

Naming an heir for such an override was tried in the simulator. The shard served without the centre, and confirmed five writes. Then the heir got an old disk while another member was down, and the centre returned.
The sequencer resumed the open override under the operator's old consent, and a read lacked all five. A safe version must end that consent once the era may have served. Restores, which compare a backup with the last closed era, must then count such eras too. That was not built.
