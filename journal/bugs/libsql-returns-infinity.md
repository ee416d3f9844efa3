# A write that returned an infinity to libSQL threw after it had committed

- **Promise:** P1, E1
- **State:** fixed
- **Test:** `MisledClientsTest.aWriteThatWouldReturnAnInfinityToAClientThatCannotReadOneDoesNotCommit`, `e2e/src/api/native-libsql.ts`
- **Cost:** none, since the call threw before too

**Found by** an independent test of clients.

**Cause.** JSON has no infinity. We write `1e999`, which JavaScript reads as one and libSQL's Rust client rejects, after the host has committed.

**Fix.** The edge knows that client by its header, and says so in the query's `Grant`. The host then fails the statement as it writes the value, which rolls the write back, as too large an answer does. A host of 0.5.0 ignores the field, and behaves as before.

libSQL's Go client sends the same header, and is treated alike. Its source decodes a value into `any`, and Go's library then rejects `1e999`. We ran that decoding, but not the client.
