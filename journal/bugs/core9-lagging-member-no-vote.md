# Under steady writes, a member that was over 100 ms behind never got a vote

- **Promise:** O4, F21, F3, F8, F11, F17, B7
- **State:** fixed
- **Test:** `ElectionTest.aFarMemberGetsItsVoteBackUnderSteadyWrites`, `aShardMovesToAFarHomeUnderSteadyWrites` and `aHomeTooFarBehindForAHandOverVotesAndHoldsUpNoWrite`; `HealingTest.aFarVoterUnderSteadyWritesIsNoReasonToSkipTheScrubBeforeAMove`
- **Cost:** A follower that stops storing is reported, and counted as needed or unfit, up to 1 s later. A hand-over may pick a member that is 0.4 s behind, and holds writes back while it catches up.

An independent test of the core put one host 150 ms away, or gave it syncs of 150 ms, while a database took 40 writes a second. A drain onto that host did not end. After a pause the host got no vote back, so the loss of another host stopped the shard.

**Cause.** A follower kept up only if it had all that was committed one heartbeat earlier. Two near members commit in a millisecond, so a third that is a constant 150 ms behind never did. Votes, hand-overs, scrubs and the status all rest on that test. Such a voter also counted as in trouble, so a move dropped the last independent copy without a scrub.

**Fix.** The leader remembers its commit index at each of the last ticks. A follower keeps up if it has what was committed 1 s ago. A successor must be within 0.4 s, since a hand-over is given up after 0.5 s, and would otherwise hold up writes again and again. The age is counted in ticks and not in replies, so a member that returns is not judged by the commits from before it left.

A member that stays over 1 s behind has not caught up, and still gets no vote.

**Runs.** The four tests failed before the fix.
