# A write that waited for the lock outlived its token

- **Promise:** S7, S8, C12
- **State:** fixed
- **Test:** `WaitingRequestsTest.aWriteThatWaitsDoesNotOutliveItsToken`; `SocketTest.aHostLearnsThatAQueuedWritesGroupHasBeenRotated`
- **Cost:** a long or waiting request now ends when its token expires; not measured

Found by an independent test of what one tenant can do to others. A write waited through a rotation, or through `block_reads`, and then committed and read what was written 6 s after the change.

**Cause.** Access was checked once, at admission.

**Fix.** When a database's record changes, its object drops every unfinished request whose grant now fails. A host knows neither a group's generation nor a token's expiry (the design review's case). But it asks
the edge every 40 ms whether a waiting request is still awaited, and the edge now says no once the token is dead, and answers 401. The edge also checks again before it sends a request that has waited there.

The script failed on 923f892 and passes with the fix. The tests fail without it.
