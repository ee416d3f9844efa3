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

The goal was 1.2 times the CPU of the bare statement, and it is missed. These are the CPU times of the one node of `flotilla up --sites 1`, for each request, with 16 callers over HTTP. The statement reads or updates one row by its key.
The four kinds took turns of 4 s, after two rounds to warm up. The machine had a load of 26 to 41 on 32 cores.

| Round | Bare read | Call | Ratio | Bare write | Call | Ratio |
|---|---|---|---|---|---|---|
| 1 | 94 µs | 170 µs | 1.8 | 238 µs | 395 µs | 1.7 |
| 2 | 90 µs | 162 µs | 1.8 | 197 µs | 269 µs | 1.4 |
| 3 | 75 µs | 151 µs | 2.0 | 214 µs | 292 µs | 1.4 |

It has not been profiled. A call is four statements where the bare one is one, and it takes the edge's general path, with futures and built messages, where a pipeline takes the shortcut.

## Fetching keys

A tenant chooses the URL, so fetching is off until the operator names where it may go. The name is resolved once, every address is checked, and the connection goes to one of those. The JDK's HTTP client resolves again by itself, so the fetch is a plain socket on a virtual thread, with Netty's parser. A refused address gives the same failure as an unknown name.

The tests call only their own server on loopback, over plain HTTP. They judge all other addresses with no connection. HTTPS was tried once by hand, on loopback: a certificate for the name passed, and one for another name was refused. No public address has been called.
