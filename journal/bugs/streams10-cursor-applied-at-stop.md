# At a clean stop, a cursor's batch failed as "not run" though it was committed

- **Promise:** D5, O14
- **State:** fixed
- **Test:** `SocketTest.theGoodbyeWaitsUntilTheCursorOfABatchThatRanIsClosed`
- **Cost:** a socket that keeps such a cursor open holds the stop for all of its 9 s, and is then cut with no `hello_error`

An independent test of streams found it. Six sockets of `@libsql/hrana-client` looped on a batch of an `INSERT` and a large `SELECT`, read through a cursor. At their edge's stop each batch failed with the goodbye, and had been applied.

**Cause.** A socket counted as quiet between two fetches, since each message had its reply. But the caller's batch ends only with its cursor.

**Fix.** There is no goodbye while a cursor whose batch has run is open. The last page is not enough, since the client takes its entries only after it has seen a goodbye in the same read.
A client that loops comes to rest in the last second, when its next batch is held back.

The test failed before the fix. In the script, 6 of 6 failed batches had been applied before it, and 0 of 6 after.
