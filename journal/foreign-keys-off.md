# Foreign keys that a client believes are off

**The problem.** Most clients give each statement a stream of its own, so their `PRAGMA foreign_keys = OFF` ended with its request. The `DROP`, `DELETE` or `REPLACE` after it then deleted child rows, and reported success.
Three rounds of guesses at which `DROP` belonged to a rebuild were each [wrong both ways](bugs/kysely-migration-deletes-children.md), and none could cover a `DELETE`.

## The options

A study ran Kysely, Drizzle, Prisma and Knex beside one `ON DELETE CASCADE` child.

| Option | Result |
|---|---|
| Guess from copies and earlier pragmas | It lost children in five flows. |
| Carry the setting from stream to stream, by token | The app's own delete during a migration left an orphan. |
| Carry it by connection | One client used two TCP connections, and a second client shared both. |
| Refuse what would be lost, and offer a token with the keys off | Chosen. No flow lost a row. |

We had built the refusal once before, and taken it out, because `reset()` of `drizzle-seed` could then not run at all. The token is what was missing.

## The design

| Rule | Class |
|---|---|
| A pipeline that leaves the keys off and closes its stream runs nothing. | `KeysLeftOff` |
| A `DROP` commits no change to a table that stays. | `DroppedParents` |
| After a `PRAGMA` that a transaction ignored, no write may cascade. | `IgnoredKeysPragma` |
| A token's streams can begin with the keys off. | `SqlSession.start` |

- **The first rule reads statements.** The study's sketch searched the text, which a string or a comment misleads. A search for the pragma's name only decides whether to read at all, so other requests pay one pass over their bytes. We did not time that.
- **The second rule also holds in autocommit.** The study advised against that, since it refuses a teardown that drops a parent first. But a rebuild with no `PRAGMA` is the same request, and a refused teardown loses nothing.
  We kept the transaction's right to drop the children afterward, which Knex's teardown and tables that refer to each other need.
- **Plans replace names.** The old check of whether a statement uses an emptied child looked for its name in the text. A copy through a view passed, and a column with that name was refused. Now the compiled program's root pages decide.
  Likewise the sketch took any statement that writes two tables for one that cascades. That refuses triggers, and misses a table that refers to itself. SQLite compiles an action as a subprogram with no trigger's name, which `Footprint` sees.
- **A failed `DROP` can keep its cascade.** A tester ran 2,400 random sequences, which held, and then found that a child's `RAISE(FAIL)` stops a `DROP` halfway, and that the `COMMIT` kept the deletes. We had noted only a `DROP` that finished. The rollback detector now watches a `DROP`, and one that SQLite has not undone loses its transaction.

## The close that comes late

Over a WebSocket the close is its own message, and 10 of 500 lone pragmas passed the sketch. The study proposed a short wait, but no length is right for every link.
The client sends the close before it awaits the answer, so the edge sends a ping and waits for the pong, which must come behind the close. None of 500 passed then.
A second's limit remains for a client that answers no ping.

A client may also await the answer and then close. Its next request on that socket fails. We first meant to judge that by the baton alone, which shows that the keys are off, but a dump leaves them off too.
So the edge reads the statements, which it can afford on its loop only up to 8 KiB.

## The close in a later HTTP request

We first took a client that closes its stream in a later request to know that it has done so. A tester showed that [two drivers do it unseen](bugs/late-http-close-loses-children.md).
Go's names itself in a header, so the first pipeline of its stream now counts as one that closes. The old Kysely dialect cannot be told from a program that keeps its stream.

## The token

The setting is in the `Grant`, and applies where a session begins a stream. So pooled connections, read copies and moves needed no change: a packed stream always says what it has.

One case did not fit. Edges and read copies take a stream with nothing but the keys on for one that a new stream can replace, and under this token a new one has them off.
We considered storing the setting relative to the token, but a socket can change its token in mid-stream. Instead, turning the keys on ties such a stream to its connection, as any other setting does.

A token for tables cannot have the keys off, since it could then orphan rows that it may not touch.

## One rule for HTTP

Release 0.6.0 refused the `PRAGMA` only where it could show that the setting would be lost. Testers then lost children through four more doors: the old Kysely dialect, the serverless driver's transactions, the D1 binding, and a script that ended as a dump does.

| Option | Verdict |
|---|---|
| Refuse only a stream's first request, and exempt clients that ask for the autocommit state | The serverless driver keeps its stream, and opens another for each transaction. It would still lose children. |
| Refuse every request over HTTP that ends with the keys off | Chosen. It looks at no client's name or habits. |
| After a failed script, turn the keys on again and keep the stream | A program that catches the error would then cascade with no warning. So the stream ends, with a dead baton, since a client takes no baton as leave to go on. |

- **The mark is the old one.** An edge sets `may_close_unseen` on every request over HTTP, so no format changed. A host of 0.6.0 obeys it, but for scripts that fail or end with a `COMMIT`. Behind an edge of 0.6.0, only the rule for dumps is new.
- **libSQL behind an unknown proxy lost its exception.** We had led the client to keep its stream for `migrate()`'s spelling of the `PRAGMA`. A program with that spelling had the setting for one transaction, and then lost it with no error.
- **The refusal itself lost children at first.** A tester of the rule [showed that](bugs/keys-refused-pragma-stream-goes-on.md), and two more holes.
- **The shell stayed on HTTP.** A WebSocket would have cost it the streams that outlast an edge's restart. It mints a token with the keys off when it meets the `PRAGMA`, and goes on with the same stream.
- **A stream that has the keys off may go on under an ordinary token.** That lets a migration finish across the upgrade, and lets `flotilla check` tell a kept stream from a new one.

## What is left

- A dump on a database with no tables passes. Later streams have the keys on.
- A `batch()` that has only the `PRAGMA` changes nothing, as in SQLite, and a later write cascades.
- In libSQL's Rust API, `Connection::transaction()` of a remote connection opens a stream at the first URL, which lacks the setting. We read that in its source, and have not run it. The JavaScript packages send a `BEGIN` instead.
- The second rule does not watch temporary tables.

## Two holes in the rule for a DROP

A tester found both. The check excused the first table that a `DROP` may write, as the one that goes. That table does not go if a trigger's `FAIL` stops the `DROP`
in autocommit, which commits the rows deleted so far. It is not the dropped table at all if that one is temporary. Now a table is excused only if the statement edits
the main schema and has finished, which its own commit shows by a new version of the schema.
