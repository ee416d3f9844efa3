# A nearly full disk refuses a large delete, and a read with a large sort

- **Promise:** O20, F20
- **State:** open
- **Test:** `host.KnownBugsTest.aLargeDeleteWorksOnANearlyFullDisk` and `aLargeSortWorksOnANearlyFullDisk`, expected to fail
- **Cost:** none

A reading of the manual found that two pages disagreed (X2), and the tests show it. With a replica's disk in its reserve, a `DELETE` whose commit is over 16 MiB gets 503. With the leader's under half of it,
a sort that needs over 16 MiB of temporary files gets `SQLITE_FULL`. An edge with under 1 GiB free refuses a dump too. Nothing is changed in any of these.

**Cause.** Each needs room before it frees any, and the reserve is what keeps the node running.

**No fix was tried.** No reserve fits every statement, so some size must be refused. But these are refused while the disk still has room for them, and a bound that followed the free room would serve more.
