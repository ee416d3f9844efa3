# A WebSocket's stored SQL was multiplied outside the edge's budget

- **Promise:** S15, O26
- **State:** fixed
- **Test:** `SocketTest.storedTextsAreChargedForEachUse`
- **Cost:** not measured

Found by an independent test of what one tenant can do to others. One socket stored 500 KB, and ran it 30 times on each of 200 streams. The edge ran out of heap.

**Cause.** A request was charged before its stored texts were written into it.

**Fix.** It is charged with them, to its account. One that has no room gets `OVERLOADED` and ends its own stream, where a request with no room used to close the socket. The script failed on 923f892 and passes with the fix. The test fails without it.
