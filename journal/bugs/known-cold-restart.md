# After every node restarts under load, queries fail for up to two minutes

- **Promise:** D9
- **State:** open
- **Test:** none in CI, which has no cores for such a load; `flotilla bench mass-restart` measures it
- **Cost:** none

Known bug 5.3. New JVMs serve far less than warm ones while they compile. Five nodes on three cores failed queries for 15 to 30 s at 7,000 a second, and 40 sites for two minutes.
A fault is excused for only 10 s after its end.

It is a matter of speed, and nothing was tried or measured in this round. [Cold starts](../cold-start.md#a-restart-of-everything-under-load) has the earlier tries.
