# An old copy passed both marks if the marks had never seen it

- **Promise:** A node notices an old copy of its data, after a reboot too, and a shard with two such members loses nothing
- **State:** fixed
- **Test:** `MarksLifeTest`, `OldDiskTest.soIsACopyOfAMachineThatWasOffThoughItsMarksWereLostOnce`, `RecoveryTest.soIsTheCopyFromWhichTheNodeFirstStartedOnThisMachine`
- **Cost:** One flush of the tables at each start after a reboot. A disk that was founded on another machine counts as old on a machine that still has the node's earlier marks. So does one that left a machine under 0.6.0, and returns to it.

The outside test of the operator's tools found it. Two hosts moved to new machines, and later booted on the folders that they had started from. A read showed 0 of 20 confirmed rows. Copies that were taken during the upgrade from 0.5.0 did the same.

**Cause.** The marks listed the disks that the node had left, and trusted every other one. A start with no mark listed nothing.

| Option | Verdict |
|---|---|
| List the disk's own point at such a start, as the report suggested | On paper. It mends the script, but not a copy from one reboot earlier. |
| Let the disk keep its past incarnations, and have the marks adopt them | Built, and thrown away before it ran. A copy from an abandoned branch, or from before a wipe, was still unknown, and so trusted. |
| Turn the rule round: a disk is good for a shard only if it stems from the incarnation under which that shard last went on | Chosen. It needs no case for an unknown disk, and it also covers a history that has been trimmed. |

**Fix.** The store keeps its `DiskLineage`. `EarlierDisks` reads the marks backward until it meets an incarnation of that lineage, and each shard on the way is outdated. The lineage is what lets the right disk come back from another machine.
Release 0.6.0 ignores the new key, so it needs no level.

The simulator now runs the real `SecondMark`. `MarksLifeTest` takes a node through reboots, moves, returns, cleaned folders and the upgrade from 0.5.0 in random order, and tries copies from any time.

**The same mistake elsewhere.** A routing replica's catalog was never among the things that go on from a disk. So copies that were made while their machines were off let a rotated group token in again, though the marks were whole.
The catalog is now outdated as a shard is (`StaleRoutingTest.norDoThoseOnCopiesThatWereMadeWhileTheirMachinesWereOff`). The price is that a routing replica on which an old copy was tried takes its right disk for old, until it has caught up.

**A cost that a tester of the fix found.** Three hosts' disks were moved to other machines under 0.6.0, and moved back after the upgrade. All were called old, and no shard had a leader.
Such a disk has no lineage from before the upgrade, so the marks do not know it. That is just how the old copy of the first report looks, and only clocks could tell the two apart.
Trusting marks that 0.6.0 wrote last would bring the loss back for each node's first start after the upgrade. So the refusal stays, and the changelog has the step that avoids it.
