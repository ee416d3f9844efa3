# An override marked creates that were under way as lost, though no disk was lost

- **Promise:** A database can be queried once its create is acknowledged
- **State:** fixed, but for a limit
- **Test:** `OverrideTest.anOverrideThatLosesNothingMakesTheCreatesThatWereUnderWay`; `andOneThatDoesWithoutAMemberAfterTheOthersHaveRebooted` and the two after it; for the limits, `andSoDoesOneThatCannotProveIt` and `norIsItIfNoWitnessHasSeenTheCreate`, expected to fail
- **Cost:** If the proof fails only after the fence, the override takes a second attempt.

The last independent test of 0.4.0 found it, six times in runs with overrides. Those databases answered 503 until they were deleted.

**Cause.** Every override was taken to have lost entries. A create that the heir lacked might then have been confirmed and written to, so it [could not be made again empty](ops3-override-serves-empty.md).

**Fix.** The sequencer first tries the proof that a healing needs. If it holds, the order is [carried out as a healing](../override-as-healing.md), and the shard follows its ordinary feed.
The simulator again creates databases during overrides, overrides shards that lack creates, and no longer deletes lost databases.

One of the six creates had got 200 with no 504 before it. That run was before the edge [asked whether the database was lost](create-confirmed-though-lost.md), and a first call that outlasts the override would explain it. It was not reproduced.

**No confirmed create is lost unless a disk is.** A create gets 200 only once its shard has committed it, so two disks have it. An override does without one node at most, and goes on from the latest log among the others.
Its leader applies that whole log before it looks for creates that it lacks. `aConfirmedCreateOutlastsAnOverrideThatCannotProveItButGivesUpNoDisk` tests the tightest case: the two that have the create lose power at once, and only one returns.

**The second fix.** Three of 7,396 seeds still marked a create as lost. In 711317 and 716609, the override came just after a power cut, before the members had recovered, so none trusted its disk.
But a recovery would have accepted the very answers that the survey had. They now count as proof too (`andSoDoesOneThatComesBeforeRebootedMembersHaveRecovered`).
In 717385 the override did without one member while another was in doubt, which is the case below. So is 721143 at 5110ac7f. No judge excuses it, so such seeds fail.

**Left, with proof.** If two disks are gone, such a create is still marked as lost, and gets 504. Two emptied disks look the same whether or not they had committed it and taken writes.
The sequencer's own knowledge is no help. It used to have the creates made that nobody could have confirmed, and that [served a written database empty](unconfirmed-create-served-empty.md).
An edge that reports its 504 to the sequencer would only widen that hole.

**A failed try.** To spare the creates of such seeds, we let a majority of rebooted members count as proof. The order was then carried out as a healing, and in both cases of the test above the shard had no leader by the order's deadline. We did not trace why.
The proof is also unsound on paper: a reboot may bring an old disk, and the absent member may be the only one that knows. `ifThatRebootBroughtAnOldDiskTheDatabaseIsNotMadeAgainEmpty` holds that case, though it passed with the try too. The try was taken out.

**The third fix.** An outside record showed the lost create in 14 of 15 overrides. In each, one member was away and two had rebooted, which is the usual reason for an override.

| Option | Verdict |
|---|---|
| Let a database serve only once all three members, or the catalog, know that it was made | On paper. It is sound, but costs every create a second commit. |
| Place no create on a shard whose last delivery is unanswered | On paper. It shortens the 3 s in which creates are admitted, but some are always under way at the peak. |
| Delete such a database in place of marking it | On paper. A create that had been confirmed would turn into a 404. |
| Make it, if nothing shows a loss | Chosen |

Unlike the failed try, the order stays an override in every other way. Only the catch-up differs, and only if all members but one answer from disks that may vouch and have the sequencer's last sighting.
The placement notes since which era every override has been like that, because a second override can come before the shard has caught up with the first.

**It has a price.** The objection to the failed try still holds in one narrow case, which was safe in 0.5.0: the database is then made again empty, and not marked.
That takes an absent member, an old disk that has lost both marks, a third member that lacks the create, and a sequencer that has seen neither the create nor anything else that those two lack.
The writes are lost either way, with the operator's consent, as are the same moment's writes to the shard's other databases. The second mark and the sighting of each create, both new since the try, are what make the case so narrow.

**A second look at closing that case,** on paper. A young database could refuse writes until all three members have its create, or until the shard has logged that the sequencer saw it.

| When the create is confirmed | What it costs |
|---|---|
| After one of the two holds | Every create waits for the far follower, whose sync is put off for up to 4 ms. While a member is down, every create takes a second commit. |
| As today | If a member and the centre fail just afterward, a confirmed database takes no writes. That is two ordinary faults, where the case takes four. |

Neither saves a write. They only turn one empty database into one that answers 503, while the shard's other databases lose the same moment's writes with no such sign. So it was not built.

**Narrowed for 0.7.0.** The review of the known bugs saw that the survey asked only the sequencer's own witness, though the case is just the one in which a routing replica knows more. It now takes the latest entry that any witness gives within 0.5 s (`OverrideTest.norIsItIfOnlyARoutingReplicaHasSeenTheCreate`).
An order takes that much longer if a witness is silent. A healing still asks only its own witness, since its voter must prove that it has lost nothing.
The new leader logs the databases that it makes, and the status lists them. The case has moved from the limits to the known issues, since 0.5.0 showed that another design avoids it.
