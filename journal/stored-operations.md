# Stored operations, and end users' sign-in

## The problem

Every app needed a server, since no token could be held to one user's rows. In a browser, a token for tables read both users' rows, and its abandoned transaction held the app's writes for 10 s.

## The design, and those that lost

A study tried five designs on SQLite 3.54.1 before this was built.

| Design | What happened |
|---|---|
| Temporary views over free SQL | A CTE named like the view read every row. An error quoted a hidden title, a costly predicate took 62 ms for a right guess and 0 for a wrong one, and `OR REPLACE` took another's row. A barrier stopped some of that, and took a read by key from 16 steps to 140,055. |
| Rewriting the SQL | A parser saw no table in four texts where SQLite read one. |
| Virtual tables on a second connection | It did not leak, but only 14 of 22 statements from ORMs agreed, and `RETURNING` silently gave NULL. |
| Policies behind a closed grammar | It was sound, and is a second protocol of about 4,000 lines that still needs operations for transactions. |
| **Stored operations** | Chosen. The caller sends no SQL, so nothing need parse or rewrite any. |

The edge caches a definition, and sends one ordinary batch as a token for tables: `BEGIN`, a guard, the steps and `COMMIT`. The guard fails unless the stored row is still the cached one. Hosts gained one rule and one function, and a query's path gained nothing.

## Rules, each from something that broke the study's prototype

| Rule | Without it |
|---|---|
| No token for tables may change `libsql_operations` | An add-only token stored an operation that read every row. |
| Values are bound by position | Hrana let the argument `uid` fill `$uid`. |
| A key's fingerprint is the user, the name and the arguments | A repeat wrote twice after its operation was edited. |
| No step runs outside the transaction | A stored `COMMIT` let later steps run past the guard. |
| Callers get only codes | An error quoted another user's row. |
| The table's name starts with `libsql_` | `drizzle-kit push --force` dropped it. |

With the first five taken out together, five tests failed, one for each.

## What changed while building it

- The prototype stopped after a stored `COMMIT`, and left the earlier steps committed. Such an operation is now refused before anything runs. The condition on each step stays, as a second line.
- A cached definition never refuses a call. It would go on refusing after the row was mended, so the edge first reads it again.
- A repeat could get 404 if its operation had been deleted, though the first call was applied. A keyed call that is refused now sends an empty batch under its fingerprint, which gets the first answer if there is one.
- Rows were first objects. Each row then repeats the columns' names, so a small answer with one long name could become hundreds of megabytes at the edge. They are arrays.
- The first reader of arguments took any JSON value for an object, and the body `[1]` put a client loop into an endless loop. The first run of the tests found it.
- `require` is direct-only, so no trigger or view can come to need a function that an export's reader lacks.
- A tester found that SQLite skips a `require` whose value is unused, as in a subquery under `count(*)`. A check that silently passes is worse than none, so such a step is refused.
- Verified tokens were cached by count. An app key can hold 8,000 characters, so the cache is now bounded by length.

## What a call costs

The goal is 1.2 times the CPU of the bare statement. **A write is at about that, and a read misses it.** `e2e/measure/operations.mjs` measures the one node of `flotilla up --sites 1`, with 16 callers over HTTP, in turns of 2 s.
The statement reads or updates one row by its key. Two builds ran side by side, each on three cores that nothing else used, on a machine whose other cores were busy. These are all five rounds:

| | Bare | Call, at first | Times | Call, now | Times |
|---|---|---|---|---|---|
| Read | 26 to 28 µs | 47 to 54 µs | 1.94; 1.80; 1.86; 1.94; 1.73 | 35 to 38 µs | 1.35; 1.36; 1.32; 1.40; 1.32 |
| Write | 102 to 119 µs | 144 to 165 µs | 1.44; 1.36; 1.45; 1.45; 1.49 | 127 to 151 µs | 1.26; 1.23; 1.16; 1.19; 1.27 |

We had guessed that a call missed the client loops' engine, or checked its token anew. A profile showed neither: it was a lone read, and the token's check took 1 µs.
Half of the difference was the edge's general way of serving HTTP, with its map of headers, its routing and its response objects. The other half was the three extra statements.

| Change | Its own gain on a read, by the medians of one run |
|---|---|
| A shortcut, which remembers a URL and a token as that of queries does. Its cache is its own, so end users push no query out. | 13 µs |
| A guard that gives no row, and so does not call `require` | 1 µs, which is within the noise |
| The batch is written from encoded parts, and not built from messages | 2 µs |

About 6 of the remaining 9 µs are `BEGIN`, the guard and `COMMIT` on the host. Two ways to drop them were considered and not built:

- With no transaction, the guard and the step can see different commits, and an old definition could run on a new schema.
- A host could skip the guard while the table's pages are unchanged. That needs a new field in every query's message, and code on every query's path, for 3 µs of a call.

## Fetching keys

A tenant chooses the URL, so fetching is off until the operator names where it may go. The name is resolved once, every address is checked, and the connection goes to one of those. The JDK's HTTP client resolves again by itself, so the fetch is a plain socket on a virtual thread, with Netty's parser. A refused address gives the same failure as an unknown name.

The tests call only their own server on loopback, over plain HTTP. They judge all other addresses with no connection. HTTPS was tried once by hand, on loopback: a certificate for the name passed, and one for another name was refused. No public address has been called.

## Before the finalize

A fleet was rolled from 0.5.0, and every call of checkpoints, stored operations and `flotilla mcp` was tried with one new node, with all new, and after the finalize. Each was honoured, or refused with the step to take.
One refusal was needless: an agent's `describe` failed, since it lists checkpoints. That list is now empty below level 6. A host of 0.5.0 lets a token for tables write `libsql_operations`, so make that table only once every host is new.
