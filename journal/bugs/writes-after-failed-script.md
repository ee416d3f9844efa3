# Writes after a failed script succeeded, and never committed

- **Promise:** acknowledged writes survive
- **State:** fixed
- **Test:** `MisledClientsTest.noWriteSlipsIntoTheTransactionOfItsFailedScript`
- **Cost:** `@tursodatabase/serverless` can no longer commit the first half of a script that began a transaction and failed

**Found by** an independent test of clients. `executeMultiple("BEGIN; …; COMMIT")` of `@tursodatabase/serverless/compat` threw. The next `execute` succeeded, and its row was never stored.

**Cause.** That client keeps one stream, where `@libsql/client`, which it stands in for, closes the script's. So the transaction stayed open.

**Fix.** If such a client's script fails in a transaction that it has begun, the transaction is lost, as at a limit. Later statements fail until a `ROLLBACK`, and say so.

**Set aside.** A plain rollback would let the later writes through. But the `ROLLBACK` that the manual of 0.4.0 advises would then fail, and an app that goes on with the transaction would run its rest in autocommit.
