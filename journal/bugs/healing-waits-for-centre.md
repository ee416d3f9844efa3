# A shard stayed stopped for a central outage that began during its healing

- **Promise:** B1, B7
- **State:** partly fixed
- **Test:** `sim.fleet.HealingTest.aHealingEndsThoughTheCentreIsLost`, `itAlsoEndsIfTheHeirThenLosesIts`, `theNextAttemptKeepsTheWritesOfOneThatWasNeverClosed` and `aCutLinkBetweenTheTwoVotersIsHealed`, `OverrideTest.theyHoldTooIfOnlyRoutingReplicasAreLeftToTellOfThem` and `anOverrideThatGivesWritesUpEndsThoughTheCentreIsLost`, `OverrideCrashTest.onceItIsPublishedItNeedsNoCentre` and the two after it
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

**What was left in 0.5.0.** An override that may give writes up still needed the sequencer until its era has a leader.

Naming an heir for such an override was tried in the simulator. The shard served without the centre, and confirmed five writes. Then the heir got an old disk while another member was down, and the centre returned.
The sequencer resumed the open override under the operator's old consent, and a read lacked all five. A safe version must end that consent once the era may have served. Restores, which compare a backup with the last closed era, must then count such eras too.

**The third fix** names the heir of every override, at level 6. The question was when the consent ends.

| The consent ends | Verdict |
|---|---|
| When the heir is published | On paper. A member that restarted anywhere in an override would then need the operator again, and `OverrideCrashTest` demands that it does not. |
| When a quorum of routing replicas has stored that the era serves | On paper. It is exact, but a new replicated record for one rare case. |
| When a copy has an entry from a leader of the new era | Chosen. A routing replica lets an unclosed era serve only once every node that the operator counted on has synced such an entry. So any of those disks shows it. If none of them reaches the accepted position any more, the consent ends too. |

The heir also tells the other members to trust their disks, if the sequencer fell between its appointment and theirs. A healing had not needed that, since its members trust their disks already.
A restore compares the backup with such eras too, and so may ask for `--accept-older` after an override that never served.

Two faults within one override can still make the shard wait for the centre: a node that was counted on stays down, the heir reboots before its election, or an absent member returns with commits that the heir lacks. In the last case going on would give up writes that are in reach.

A first version of the test put the heir on an old disk whose mark had gone too, beside an empty one. The shard then lost the five writes by an ordinary recovery, with no override involved. That is the limit of two lost disks, so the test's old disk now keeps its mark.

**One case is left,** which seed 920104 showed at 433900ef. A member was elected between the survey and the fence, so the named heir's log was no longer the best, and the heir rightly refused to begin the era.
The sequencer then names another in its next attempt. If the centre fails first, nobody does, and the shard stays fenced. `OverrideTest.soDoesOneWhoseShardElectsALeaderJustAfterTheSurvey` is expected to fail, and passes with the election left out.
A fix might let the best copy stand in once every member has answered, as it does for an heir that has lost its disk. I worked that through on paper, and did not build it, since it can give one era two heirs:

1. The operator counts on A and C, and A is named. B returns, and commits with C in a later term. C then loses its disk.
2. The sequencer hears from A and C, and appoints A. At the same time A hears from all three, and has B stand in.
3. If both logs are equally long, their first entries of the era have the same term and index, but different histories.

Today's stand-in is safe only because the named heir's disk is gone. A sound fix would have the heir store that it has given way before another is appointed, which is a new step of the protocol. An outage that ends with the centre's return is the smaller harm.
