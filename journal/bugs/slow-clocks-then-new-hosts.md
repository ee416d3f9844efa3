# History that slow clocks have dated expires early on other hosts

- **Promise:** U25, F2
- **State:** open
- **Test:** `WrongClocksTest.newHostsExpireNothingEarlyThatSlowClocksHaveDated`, expected to fail
- **Cost:** none

It was read from the code after [the fix for a restart](core4-restart-after-slow-clock.md), and then shown in the simulator. All of a shard's clocks were slow for a commit, and were put right.
Its three disks were then replaced in turn, and the state before that commit expired at once. A move to other hosts would do the same. It is early by as much as the clocks were slow.

**Cause.** That the clocks were slow is known only to the hosts that saw them jump. A commit carries its date and nothing else.

**Ways that were worked through, and not built.**

| Way | Why it fails |
|---|---|
| Log the jump in the shard, and send it with a move | A database can leave while the clocks are still slow, and then nobody sees a jump. |
| Let hosts pass their lag on | A host that was down for days has such a lag too, and would hold back the history of all that it meets. |
| Never date a commit before a time that all had reached | Fast clocks that are put right read the same. Every restore to a later time would get 400 until the true time had caught up, which it never does. |
| Keep all history for a period after each move or new replica | It loses nothing, but breaks U27 and S28 in plain use: deleted rows would stay on disk for twice the period after every move, and without end in a database that moves daily. |
