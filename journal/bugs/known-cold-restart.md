# After every node restarts under load, queries fail for up to two minutes

- **Promise:** D9
- **State:** partly fixed
- **Test:** `QuerySchedulerTest.butStillServesEachAccountsFirstFew` for creates. None for queries in CI, which has no cores for such a load; `flotilla bench mass-restart` measures it
- **Cost:** the creates that are now served take CPU from queries. Not measured; when they were first refused, with other changes, queries came back about 7 s sooner

Known bug 5.3. New JVMs serve far less than warm ones while they compile. Five nodes on three cores failed queries for 15 to 30 s at 7,000 a second, and 40 sites for two minutes.
A fault is excused for only 10 s after its end.

**Creates.** They came back after 22 to 29 s, where an earlier release took 7 to 9. In its first minute, a crowded node refused every create, to leave more time for queries.
It now serves five a second of each account, and puts off only the rest. The recovery was not timed again.

**Queries.** That is a matter of speed, and nothing was tried. [Cold starts](../cold-start.md#a-restart-of-everything-under-load) has the earlier tries.
