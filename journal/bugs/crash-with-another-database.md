# A tenant whose SQL crashes SQLite could go on with another database

- **Promise:** one tenant cannot stop a node
- **State:** fixed
- **Test:** "a second database that crashes a host", "so is an abort" and "so is a crash whose news takes seconds to leave" in `e2e/src/crash.test.ts`, and `crash-regions.test.ts`
- **Cost:** after two such crashes, all of the organization's databases get 403 until one is released. Each host that hears of a crash sends a message to every host.

**Found by** a review of the manual. No SQL is known that crashes SQLite, so the test plants a function that does.

**Cause.** Quarantine went by the database, and a tenant can create more.

**Fix.** A host that holds two databases of one organization runs none of its SQL.

**Three gaps stayed,** and were closed in 0.7.0. Their two scripts of known issues became ordinary tests.

| Gap | Fix |
|---|---|
| Only a shard's members heard of a crash, so each other group of hosts could be crashed twice too. | Whoever hears of it tells every host. The account's ledger could have carried the news, but that needs a new record, and a ledger shard that has a leader just after a crash. |
| An `abort()` passed the JVM's crash handler. Noting each running database beforehand had been [set aside on paper](../runaway-statements.md#a-request-that-crashes-its-leader), since a kill leaves the same notes. | `SIGABRT` gets the JVM's own handler for a bad address, which reports any signal that it does not expect. |
| A tester saw a crash start no quarantine on starved cores, in six rounds of six. The JVM gave its report 2 s, and then ended the process before it had told anybody. | It now waits 10 s after its report. The test holds the news back for 4 s. It was not tried on starved cores again. |

**Limits.** A crash inside the collector stops the reader too, so that process now ends after 10 s and not 2, as we measured with a damaged reference. A host that is down at the time misses the news, and can be crashed once. If the news takes longer than a failover, the edge sends a short request on, and the next leader crashes too: our first form of the test did that.

**A wrong turn.** The JVM ends an overdue report by `abort()`, which would now reach its own handler and wait there for ever. So we gave the report's pipe room for all of it. The new test then failed: the JVM finished its report and exited before the news had left, since it had been the full pipe that held it back.
Now `-XX:OnError` runs a command that waits for the process's end, for at most 10 s. The JVM also sets no limit on a whole report while it has such a command, but only on each step.
