# A node deleted confirmed writes that no other node had

- **Promise:** Never lose data that was confirmed as saved
- **State:** partly fixed
- **Test:** `raft.SetAsideTest`, `e2e/src/set-aside.test.ts`
- **Cost:** A member whose copy is given up after an override or a restore first writes the whole shard to a file. That takes time and room, and with no room it does not rejoin.

The review of 0.4.0 listed four ways to it: a region that was only cut off when it was restored, an override's absent member, an ended era that elects a leader, and a node on its disk from a fleet of one.
In each, the node met the history that had won, and deleted its own.

**Cause.** Four places delete a replica's data: a contradicted commit, a contradicted tail, a snapshot and a removal. Each relied on Raft's rule that the leader has every committed entry, which no fork obeys.

**Fix.** All four now ask `GivingUp`, which holds them back until the copy is in a file. The status names the file, and `flotilla shard salvage` turns it into SQLite files. See [the design](../setting-aside.md).

**Left.** The losing side still serves until it hears of the other. A fork within one era, after two disks went back, is caught only if the third member knows the lost entries to be committed, or the witness halts it first.
A member that has a log but no state saves nothing.

**Ledger shards** were first left out, as state that can be made again. The list of known bugs pointed out that their hours cannot. They are now saved like any other shard, which removed a switch, and `Salvage` writes the hours as CSV (`LostLedgerTest.aMemberThatReturnsAfterAnOverrideSavesItsHours`).
The first try read only the stored state, on the guess that it lacks a few seconds at most. The test got no hours at all, since a member that has restarted still has them only in its log. `LedgerCopy` now replays the reports.
