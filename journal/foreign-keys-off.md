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

## What is left

- A script that ends with a `COMMIT` passes for a dump. If its author meant the `PRAGMA` to last, a later `DELETE` cascades, as on any new connection. A later `DROP` is refused.
- A driver that closes its stream in a later HTTP request, and does not name itself, still [loses the `PRAGMA`](bugs/late-http-close-loses-children.md).
- The second rule does not watch temporary tables.

## Two holes in the rule for a DROP

A tester found both. The check excused the first table that a `DROP` may write, as the one that goes. That table does not go if a trigger's `FAIL` stops the `DROP`
in autocommit, which commits the rows deleted so far. It is not the dropped table at all if that one is temporary. Now a table is excused only if the statement edits
the main schema and has finished, which its own commit shows by a new version of the schema.
