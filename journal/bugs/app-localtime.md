# 'localtime' followed the leader's time zone

- **Promise:** none listed
- **State:** fixed
- **Test:** sql.EnvironmentTest
- **Cost:** none

A review of the code found it.

**Cause.** SQLite asks the C library for the zone, so a failover to a host in another zone shifted newly stored timestamps.

**Fix.** Loading SQLite sets the process's zone to UTC. Setting `TZ` in the launcher would miss a node that is started another way,
and SQLite's own hook for the local time is meant only for its tests.

**Stored data.** SQLite refuses `'localtime'` and `'utc'` in an index, a generated column and a `CHECK`, so nothing needs to be rebuilt.
A value that a statement, a default or a trigger has stored keeps the zone of the host that led then, and nothing records which that was.

**The rest of the environment.** We went through the C functions that the library imports. None depends on the locale. It reads variables
and paths only in its own file system, which ours replaces, so `database_list` gives the file as `main`. The pragmas for folders are refused, and a disk's
error reaches the client in SQLite's words. What still comes from the host is its clock, its randomness and its mathematical library,
so `sin`, `pow` and the like may differ in the last bit between hosts with different C libraries. That was not tested.
