# History that slow clocks had dated expired early on other hosts

- **Promise:** U25, F2
- **State:** fixed
- **Test:** `SlowSpellsTest`, `WrongClocksTest.newHostsExpireNothingEarlyThatSlowClocksHaveDated`
- **Cost:** A leader asks its members for the time every 10 s, and logs an entry after most of them have jumped ahead or been down. History then outstays its period by that much, or by one period at most, on new hosts too. Format 3 has a new command, and a new field in a shard's summary and in a volume.

It was read from the code after [the fix for a restart](core4-restart-after-slow-clock.md), and then shown in the simulator. All of a shard's clocks were slow for a commit, and were put right.
Its three disks were then replaced in turn, and the state before that commit expired at once. A move to other hosts did the same.

**Cause.** That the clocks had been slow was known only to the hosts that saw them jump. A commit carries its date and nothing else.

**Fix.** A `SlowSpell` says that commits before some time may be dated early by so much, and expiry goes by that too.

| Case | Who notes the spell |
|---|---|
| The clocks are put right | The leader, in the shard's log. A move copies the shard's spells into the volume. |
| The database moves while they are still slow | The target, from the time that the source sends with the last parcel |
| Right machines replace the slow ones in turn | The leader. A host's proven time now follows the dates that it gives, so the first new host sees a jump when the second comes. |

It takes most members' lag, so one host that was down for days holds nothing back. A spell that ends in the future counts for nothing: that jump was taken back. All six tests failed without the fix. So did a script that replaces two disks of a real cluster, and it holds now.

That fix has since been replaced by [date marks](../age-of-history.md), which pass the same tests.

**Its limits, by reasoning.** A jump is not logged at once, which is [a bug of its own](move-before-leap-is-logged.md).
The third case needs a new host that compares its clock with that shard's members, and a host compares with only one of its shards.

**Set aside, by reasoning.**

| Way | Why it fails |
|---|---|
| Let hosts pass their lag on | A host that was down for days has such a lag too, and would hold back the history of all that it meets. |
| Never date a commit before a time that all had reached | Fast clocks that are put right read the same. Every restore to a later time would get 400 until the true time had caught up, which it never does. |
| Keep all history for a period after each move or new replica | It loses nothing, but breaks U27 and S28 in plain use: deleted rows would stay on disk for twice the period after every move, and without end in a database that moves daily. |
