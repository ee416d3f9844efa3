# A tenant whose SQL crashes SQLite could go on with another database

- **Promise:** one tenant cannot stop a node
- **State:** partly fixed
- **Test:** "a second database that crashes a host" in `e2e/src/crash.test.ts`, which failed before; for what is left, `crashes-go-on-elsewhere.mjs` and `abort-starts-no-quarantine.mjs` in `e2e/known`, expected to fail
- **Cost:** after two such crashes, all of the organization's databases on those hosts get 403 until one is released

**Found by** a review of the manual. No SQL is known that crashes SQLite, so the test plants a function that does.

**Cause.** Quarantine went by the database, and a tenant can create more.

**Fix.** A host that holds two databases of one organization runs none of its SQL.

**Left.** Only a shard's members hear of a crash, so each other group of hosts can be crashed twice too. An `abort()` still passes the JVM's crash handler.
Noting each running database beforehand was [set aside on paper](../runaway-statements.md#a-request-that-crashes-its-leader), since a kill leaves the same notes.

A tester also saw a crash start no quarantine on starved cores, in six rounds of six. The likely cause is that `-XX:ErrorLogTimeout=2` ends the process before it has told anybody. No fix was tried, and no test shows it.
