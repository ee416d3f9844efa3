# Proxies, poolers and other clients

A study put real nginx, HAProxy and PgBouncer around a fleet, and ran Turso's drivers for Go and Python. Eleven of its scripts failed.

| Problem | Chosen | Not chosen, and why |
|---|---|---|
| HAProxy checks with `OPTIONS`, and always got 204 | Only an `OPTIONS` with an `Origin` is a preflight. Another is answered as a `GET` on the pages that need no token. | Reading every such `OPTIONS` as a `GET`. A bare `option httpchk` asks for `/`, so an upgrade could have marked every edge as down. |
| Proxies cut a socket after 50 s of silence | A ping every 15 s, as event streams have. The client still has a minute to take it. | Shortening the patience too, which would close slow clients that worked. |
| The JVM keeps an address for 30 s | The security properties, set to 1 s as the node starts. | The system properties. The JDK's own `java.security` sets the time for failures, and wins over them. |
| A pooler lends a session for one transaction | No named statements. Each write makes its transaction's settings with `set_config(…, true)` in its own `WHERE`, and the driver cancels a statement after 9 s. | A query for the settings ahead of each statement: built first, and it doubled the store's operations. `BEGIN; SET LOCAL …; COMMIT` around each append: a second round trip, and a paused sequencer would hold a lock. Settings of the role: they need a right that the manual does not ask for. |
| Go's pool sends no `ROLLBACK` after a failed `COMMIT` | A refused lone `COMMIT` ends the lost transaction. Its baton still accepts one `ROLLBACK`. | Plain autocommit. The JavaScript driver's `transaction()` sends a `ROLLBACK` outside any `try`, so "no transaction is active" would have hidden `OUTCOME_UNKNOWN`. |
| Python's driver sends `:a` for `@a` | Another prefix counts only if the parameter would get nothing, and if exactly one name fits. | Matching all names without prefixes, which changes the answer of calls that work today. |
| libSQL turns to gRPC for good if its first call gets a 403 | That call succeeds despite a refusal that may pass, and the next one gets it. | Sparing it every 403, as I first did. That broke the promise that a token for tables gets one, which the checker noticed. |
| A name that no client can use | `fleet init` and `fleet apply` refuse a new one. A running fleet keeps its own. | Refusing it in the fleet file, which would stop nodes of 0.5.0 at their upgrade. |

`PostgresBehindPoolerTest` reads `synchronous_commit` in a deferred trigger, so at the commit itself, on a server that has it off. It sends `DISCARD ALL` between appends.

## Mismatches that stay

- The condition `error` for a skipped step, and `store_sql` of an id in use. Hrana 3 and Turso's newer protocol contradict each other at the same URL, and no driver sends either. A change would run a step that a program written for Hrana expects to be skipped.
- An infinity stays `1e999`. A `null` would be a wrong answer, and JSON has nothing else that Go's driver takes for one. It gives an error, and `CAST(x AS TEXT)` reads it.
- `Date` is sent only for `GET`, the one method whose answers a cache may keep. A query's answer is spared its 37 bytes.
- Databases have no `primaryRegion`, and usage no `bytes_synced`. A database's leader moves, and syncs are counted as egress.

## A `COMMIT` that the host fails

My first fix covered only the edge's own refusals, which is what the script tried. A host also loses a transaction at its `COMMIT`, for `block_writes` or a storage limit, and then waits for a `ROLLBACK`.
Ending it in `Runner` would have left the JavaScript driver's `ROLLBACK` with a stream that knows of no transaction. So the edge takes that answer for a refusal of its own, and at first closed the stream.
It does not for `SQLITE_BUSY` or a deferred constraint, where SQLite keeps the transaction.

Closing left two cases open, in which Go's pool still kept a connection that needed a `ROLLBACK`.

| Case | Fix | Not chosen |
|---|---|---|
| The stream has temporary tables or a setting | The edge sends the `ROLLBACK` itself, for every stream, and the client goes on with the baton that this gives. | Closing that stream too, which would cost JavaScript's clients what they keep today. |
| A keyed `COMMIT` has an unknown outcome | The mark of a failed `COMMIT` moved to the end of the baton's marks, so the baton can also name the request. The stream is closed once the client sends anything but the repeat. | Calling it out of reach, though the driver itself sends no key. A wrapped transport or a proxy can. |
