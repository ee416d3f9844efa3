# Four clients lose a transaction or an argument's name

- **Promise:** acknowledged writes survive, and a transaction commits whole or not at all
- **State:** open, in the clients
- **Test:** Four scripts in `e2e/known`, expected to fail
- **Cost:** none

**Found by** a tester of the clients. Each was confirmed in the client's source and with a script. In each, a correct program sends the server the same bytes, so a refusal would break that program.

| Script | What the client does | The correct program with the same requests |
|---|---|---|
| `replica-begin-throws-and-stays-open` | libSQL's `BEGIN` succeeds, the answer to its sync is lost, and it throws. Later writes join the transaction. | One whose answer arrived, and which will commit. |
| `knex-leaves-failed-commit-open` | Knex sends no `ROLLBACK` after a deferred foreign key has failed its `COMMIT`. | One that inserts the missing parent and commits again, as SQLite allows. |
| `remote-writes-split-at-savepoint` | `RemoteWriter.execRemote` opens a new stream at a `SAVEPOINT`, and closes it at a `RELEASE`. | Two connections of `@tursodatabase/serverless`, of which one begins with a `SAVEPOINT`, as SQLite allows. |
| `compat-binds-names-by-order` | It sends `Object.values(args)`. | One that binds `:a` and `:b` by position, as SQLite allows. |

**What was considered.**

- Refusing a statement if no sync has followed its `BEGIN`. In the script the sync does reach the server, and a second round trip would only move the answer that can be lost. Also `readYourWrites: false` sends none.
- Ending a transaction whose `COMMIT` a foreign key has failed. The repair of a correct program would then run in autocommit. Halting it instead would refuse that repair.
- Refusing a `SAVEPOINT` that begins a stream. That leaves the `ROLLBACK TO` and the prepared `BEGIN`, and refuses correct programs.
