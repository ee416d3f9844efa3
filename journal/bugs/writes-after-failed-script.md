# Writes after a failed script succeeded, and never committed

- **Promise:** acknowledged writes survive
- **State:** fixed
- **Test:** `MisledClientsTest.noWriteSlipsIntoTheTransactionOfItsFailedScript`
- **Cost:** `@tursodatabase/serverless` can no longer commit the first half of a script that began a transaction and failed

**Found by** an independent test of clients. `executeMultiple("BEGIN; …; COMMIT")` of `@tursodatabase/serverless/compat` threw. The next `execute` succeeded, and its row was never stored.

**Cause.** That client keeps one stream, where `@libsql/client`, which it stands in for, closes the script's. So the transaction stayed open.

**Fix.** If such a client's script fails in a transaction that it has begun, later statements fail until a `ROLLBACK` or a `ROLLBACK TO`, and say so.

**First try.** It rolled the transaction back at once, which broke the usual `ROLLBACK TO a; RELEASE a`. It also asked only at the script's start whether a transaction was open, and so missed `ROLLBACK; BEGIN; …`. A tester found both, and the two tests after that one show them.

**Second try.** It kept every such transaction, with its write lock, and each refused statement renewed the idle limit. A tester of that change saw another writer wait 30 s and get `SQLITE_BUSY`.
Now a transaction with no savepoint is lost at once. One with a savepoint is lost at its first statement after `idle_transaction_millis`, so refused statements keep the lock for at most twice that.
In `MisledClientsTest`, `aFailedScriptWithNoSavepointFreesTheWriteLock` and the test after it failed before that.

[Batches](batch-leaves-transaction.md) got the same rule later.

**Set aside.** A plain rollback would let the later writes through. But the `ROLLBACK` that the manual of 0.4.0 advises would then fail, and an app that goes on with the transaction would run its rest in autocommit.
