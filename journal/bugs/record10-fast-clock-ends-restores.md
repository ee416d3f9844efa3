# A leader's clock that was 11 h ahead for 3 s ended restores to a time for 11 h

- **Promise:** C17, C21, U25
- **State:** fixed
- **Test:** `CommitTimeTest.aLeadersShortJumpAheadDatesNoCommit`, `host.copy.RestoreTest.aLeadersJumpAheadDoesNotDateARestore`, `BirthTimeTest.aSequencerWhoseClockHasJustJumpedAheadComparesItFirst`
- **Cost:** After a node's clock jumps ahead, its commits and creates wait for one comparison: a round trip to both other members, or 1 s if one is silent.

An independent check of clients' records found it. One host's clock went ahead and back under steady writes, while the two others were right. Afterward the databases that it led refused every new time,
and branches of them had a history that started 11 h later.

**Cause.** A jump ahead is right if the machine has slept, so a commit made before the next comparison [took the jumped clock as its latest time](fast-leader-beside-silent-member.md).
Commits' times never go back, so all later commits kept that time, though the clock was outvoted within a second. A birth just after a jump of the sequencer's clock was dated ahead in the same way.

**Fix.** Such a time is provisional, and `AgreedClock.settled` compares the clocks before it is used. SQLite's commit cannot wait, so it is built with the earliest time, and `OutputGate` holds it and
writes the settled time into its entry. It also puts later any commit that was built on it meanwhile. Restores, uploads and creates wait for the same comparison.
If that bears the jump out, the time that was jumped over stays in doubt, as before. `CommitTimeTest.commitsAfterAllHostsHaveSleptAreNotBackdated` passes with and without the fix, and guards that.

**Set aside, by reasoning.**
- Holding queries as they arrive: one that is running at the jump would still be dated by it.
- Dropping the commit, so that its edge sends it again: an open transaction would be lost to a clock.

**Its limit.** If most members do not answer that comparison within 1 s, nothing says whether the machine has slept. Commits then take the jumped time, and restores within the span get 400.
