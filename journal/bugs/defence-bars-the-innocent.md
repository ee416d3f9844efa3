# The last defence barred a neighbour of requests that it could not shed

- **Promise:** it is the database that took a resource that goes without
- **State:** fixed before it was released
- **Test:** `MemoryWatchTest.holdersThatCannotBeShedGetNobodyElseBarred`
- **Cost:** none

**Found by** a tester of the [last defence](../last-defence.md). Requests that had committed held 3.5 GiB of SQLite's memory, and 764 of another organization's 1,796 calls got 429.

**Cause.** Their databases were barred already, so the defence took the cause for unknown. It then blamed whoever had lately allocated most heap, of which the flood used little.

**Fix.** A cause is known while the open tabs of the blamed come to most of what is in use. Allocation on the heap is never held against anyone for a shortage of SQLite's memory.
