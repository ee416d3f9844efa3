# A move just after slow clocks were put right lost history

- **Promise:** U25, F2
- **State:** fixed
- **Test:** `SlowSpellsTest.byAMoveJustAfterTheLeap`, `byTheShardsMoveJustAfterTheLeap`, `byANewLeadersMoveJustAfterTheLeap`, `byNewDisksWithinSecondsOfTheLeap`
- **Cost:** See [the age of history](../age-of-history.md).

The fixer of [slow clocks](slow-clocks-then-new-hosts.md) named it as a limit, and the simulator then showed it. It was not run on a real cluster.
Two or three slow clocks were put right, and the database or the whole shard moved to other hosts within 6 s. A commit from before then expired early in 35 of 108 timings.

**Cause.** The leader asked for leaps every 10 s, unless its own clock had leapt. A database that left before then took no spell along, and its source's time was already right.
A shard's move takes under 4 s there, so the leader asked hosts that had seen nothing.

**Fix.** The source sends its time less any leap since its last question, so the target notes that spell itself, and the move waits for nothing. A new leader goes by its proven time until it has asked.
A leader asks at its next tick when its time for commits leaps, and when its members change. It asks those that it had before. All 108 timings pass, and the tests keep some of them.

**What that left.** A leap was seen at the next comparison of clocks, and logged at the next tick: about 3 s in all. If two disks are lost in turn before then, too few hosts know of it.
Taking one host's word would let any host that has been down hold history back.

**Second fix.** The log now has [the age of history](../age-of-history.md) itself, and no host has to see a leap. That replaced the first fix.

**No wrong past, by reasoning.** A spell bears only on expiry, and a time before the history is refused. The doubt about a commit's date is stored with the commit, and moves with it.
Dates that most clocks gave wrongly are [another bug](ops6-last-fast-clock-rules.md).
