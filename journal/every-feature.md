# Every feature through every interface

**Problem.** No feature was to be slower than in 702dbc66 (*old*), through any interface, small or large. `npm run wide` timed neither TLS nor imports and exports. Run side by side on a busy machine, its rows also differed by up to 1.8 times either way.

**Method.** `e2e/measure/two-builds.mjs` starts a fleet of three nodes from each of two checkouts, and one client takes turns between them. So both meet the same noise.

**Result.** One gap was clear: a dump's import took 1.3 times as long. [Its two causes](#a-dumps-import) are fixed. The other rows lie between 0.6 and 1.2 of old, and one run cannot tell which of those differences are real.

## The run

Commit 55925714 ran against old on eight cores of the quiet machine, with TLS at the edges and between the nodes. Two timings of jobs shared its disk.
A cell has the median of nine turns in ms, with the client's own time. The large input is ten times the small. The same run without TLS did not fit into the time.

| Feature | Small input | Small: old | New | Large: old | New |
|---|---|---|---|---|---|
| Reads in turn, HTTP | 50 | 83.9 | 68.8 | 1002.2 | 1050.2 |
| Writes in turn, HTTP | 10 | 34.1 | 33.8 | 409.9 | 342.2 |
| Writes at once, HTTP | 100 | 61.6 | 67.0 | 821.8 | 760.6 |
| Result rows, HTTP | 10000 | 57.2 | 57.5 | 487.0 | 568.7 |
| Value bytes, HTTP | 700000 | 46.3 | 50.8 | 398.0 | 449.6 |
| Batch, HTTP | 1000 | 25.4 | 22.9 | 193.9 | 201.6 |
| Transaction, HTTP | 30 | 47.1 | 51.7 | 491.1 | 513.4 |
| Migration, HTTP | 100 | 16.6 | 13.8 | 184.3 | 148.9 |
| Protobuf cursor, HTTP | 10000 | 120.9 | 117.3 | 1078.9 | 1049.2 |
| Reads in turn, WebSocket | 50 | 64.8 | 57.5 | 501.1 | 467.5 |
| Writes in turn, WebSocket | 10 | 37.6 | 35.4 | 240.2 | 244.0 |
| Writes at once, WebSocket | 100 | 48.2 | 47.4 | 231.4 | 240.2 |
| Result rows, WebSocket | 10000 | 55.8 | 57.3 | 449.8 | 446.2 |
| Value bytes, WebSocket | 700000 | 75.5 | 65.9 | 431.4 | 417.1 |
| Batch, WebSocket | 1000 | 36.3 | 38.4 | 193.4 | 221.0 |
| Transaction, WebSocket | 30 | 43.3 | 45.8 | 298.2 | 251.3 |
| Migration, WebSocket | 100 | 34.3 | 31.2 | 169.3 | 200.9 |
| Protobuf cursor, WebSocket | 10000 | 65.0 | 65.0 | 481.1 | 529.5 |
| JSON cursor | 10000 | 64.3 | 56.5 | 472.7 | 507.4 |
| File export | 10000 | 16.0 | 10.0 | 117.0 | 106.7 |
| File import | 10000 | 45.7 | 46.0 | 367.3 | 312.5 |
| Dump export | 10000 | 30.0 | 26.6 | 268.4 | 254.9 |
| Dump import | 10000 | 75.3 | 97.7 | 676.5 | 869.0 |
| Branch | 10000 | 52.8 | 55.2 | 28.7 | 18.3 |
| Creates in turn | 3 | 109.8 | 120.1 | 865.6 | 862.9 |

We then counted a node's CPU samples for the worst rows, on a busy machine and over plain HTTP. New over old was 0.99 for result rows, 0.79 for a large value, 0.94 for a batch, and 1.45 for a dump's import.

`npm run timings` ran beside it, on both builds at once. Restores and publishing were level with old, or quicker. `ALTER COLUMN` on 400 MB took 267 ms against 2,530.
Small calls for usage took up to 1.6 ms longer in that one run. Taking turns on a busy machine, they took 0.96 to 1.27 of old's time. Their profile has a fifth more samples and no one cause, and we left them.

## A dump's import

Both causes came with Turso's functions. These figures are from a busy machine.

| Step | Result |
|---|---|
| The profile | 18% of the node's samples searched the dump for the names of functions, so that a connection could define them on demand. |
| A table in place of the tests for letters and digits | No gain by itself. The guess was mispredicted branches in hexadecimal text, but the next profile had each byte's `MemorySegment.get` as virtual calls. Queries' text is now searched in an array. |
| A dump is not searched | Those 18% are gone. An import's connection has every function anyway. The loader still took 1,303 and 1,515 samples, against old's 1,107 and 875. |
| A larger lookaside, set just before the dump runs | No effect. SQLite refused, since blocks were in use. A sample of the allocations showed even those of 2 bytes calling into Java. |
| The lookaside is set after the functions are defined | Their definitions had taken every block. The loader now took 1,025 and 1,023 samples, as old's does. |

## The last run

Commit fea6e48c ran once more on the quiet machine, with six measurements side by side. Without TLS, these are medians of seven turns in ms, old first.

| Feature, small size | HTTP | Ten times the size | WebSocket | Ten times the size |
|---|---|---|---|---|
| 50 reads in turn | 77, 71 | 716, 600 | 56, 51 | 499, 412 |
| 10 writes in turn | 31, 25 | 342, 312 | 22, 20 | 206, 220 |
| 100 writes at once | 73, 74 | 792, 635 | 24, 25 | 235, 196 |
| A result of 10,000 rows | 42, 45 | 508, 484 | 59, 60 | 455, 457 |
| A value of 700,000 bytes | 38, 41 | 582, 669 | 45, 46 | 435, 389 |
| A batch of 1,000 | 18, 21 | 198, 187 | 21, 23 | 178, 178 |
| A transaction of 30 | 58, 51 | 474, 407 | 23, 24 | 249, 213 |
| A migration of 100 | 15, 16 | 179, 163 | 21, 17 | 153, 153 |
| A protobuf cursor of 10,000 | 149, 121 | 1,269, 1,150 | 58, 48 | 523, 482 |
| A JSON cursor of 10,000 | 48, 64 | 520, 525 | | |
| A file's export, 10,000 rows | 12, 12 | 133, 102 | | |
| Its import | 54, 43 | 463, 370 | | |
| A dump's export | 32, 28 | 275, 258 | | |
| Its import | 80, 91 | 693, 670 | | |
| A branch | 56, 50 | 30, 22 | | |
| 3 creates in turn | 110, 112 | 890, 868 | | |
| 10 usage calls in turn | 40, 39 | 448, 396 | | |

The large dump's import is no longer slower, with TLS either (828 and 718 ms). Several small cases still are, and the JSON cursor most. One run cannot tell that from noise.

- A vector search took 15.3, 11.1 and 11.2 ms in a young node, and 10.8, 10.4 and 9.1 once warm. libSQL's index took 18.2, 19.3, 17.4, 20.2, 19.2 and 17.5. The warm ratio of 0.52 to 0.54 still misses 0.5.
- An event's p99 was 22 and 23 ms with 1,000 listeners of one database, which misses 20. A trial build with 19,000 listeners of 900 databases had 5.5 ms, in 130 MB of heap.
- `npm run timings:live` failed at its step with 11,900 listeners, since the edge did not count as many as the script expected. We think that the accounts' shares refuse the last of its 12,000 places, but did not confirm that.
