# A refused COMMIT waited for a ROLLBACK that Knex never sends, and wrecked a replica's migration

- **Promise:** reads are never refused for storage, and foreign keys are off only while `migrate()` runs
- **State:** fixed
- **Test:** `FailedCommitTest`, and `e2e/src/api/failed-commits.ts`
- **Cost:** One more field in a baton, which a host of level 6 ignores.

**Found by** a tester of the clients. After a transaction had passed `size_limit`, every statement of a Knex app failed, even once the limit was raised. A replica's `migrate()` threw "cannot rollback", and then hung or left foreign keys off.

**Cause.** A lost transaction refused everything until a `ROLLBACK`, even if its own `COMMIT` had lost it. The edge mended that only for clients that ask whether they are in autocommit, which Knex does not. libSQL closed its stream with the `COMMIT`, was told that it was still in a transaction, and sent its `ROLLBACK` on a new stream.

**Fix.** The host ends a transaction whose `COMMIT` has failed, since no later statement belongs to it. Every statement before that `COMMIT` is still refused. The stream's state notes the failure, so that one `ROLLBACK` succeeds on any host.
The edge fails libSQL's `close` with the `COMMIT`'s error, so that the client keeps its baton for that `ROLLBACK`.

**What was not done.** Keeping the transaction lost until the next statement would have needed no field. But such a stream holds a connection and expires after 10 s, and Knex never replaces an expired one.
A deferred foreign key still leaves the transaction open, which [Knex mishandles](clients-lose-transactions.md).
