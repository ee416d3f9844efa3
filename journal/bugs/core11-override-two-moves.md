# The override cannot go on from a copy of before two members were replaced

- **Promise:** O24
- **State:** fixed
- **Test:** `OverrideStepsTest.itGoesOnFromACopyOfBeforeTwoMembersWereReplaced`
- **Cost:** none

An independent test of the core copied a host's folder, drained the shard's two other members, lost the three disks of the new members, and started that host on the copy.
Each override got 409, with every node up. With one member replaced it works.

**Cause.** The heir stands among the voters of its own log. Two of those have retired, get no order and give no vote, and their successors are no voters in that log.
[The placer's reminder](core10-override-forgets-move.md) acts only on a leader's report.

There was no time to try a fix. The README's way out gives up the copy for the backup, and was not run for this case.

**Fix.** Now [the sequencer decides each override](../overrides.md), and the heir's first entry takes the voters from the catalog.
