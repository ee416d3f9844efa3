# Vector search

Mastra's and LangChain's libSQL stores failed on Flotilla, and a Turso file with a vector index was refused. The goal was libSQL's
whole interface on stock SQLite, with an exact search. On 10,000 vectors of 768 dimensions, it was to take half the time of
libSQL's index, with 100 times its inserts and a tenth of its size.

**The size and the inserts are met, and the time is missed.** Beside libSQL's index, a search at 5b3eeca0 took 11.2 ms against 18.1, which is 0.62 of it. Inserts were 113 times its, and the size a 32nd.
An earlier build had taken 9.4 ms against 14.4, or 0.65, with 81 times the inserts.

[Two changes](#reading-the-indexs-pages-in-java) lie between. With 99a16a67 and 5b3eeca0 in turn, the median searches of three runs were 13.5, 14.2 and 14.4 ms before, and 11.5, 9.4 and 11.8 after.
Inserts a second were 2,337, 2,158 and 2,636 before, and 3,097, 3,377 and 3,469 after. Four other timings ran on that machine's other cores.

[The manual](../docs/use/vectors.md#cost-and-speed) has every figure. Those below are from four cores of a busy machine, and only compare designs.

## Vector instructions

| Option | Result |
|---|---|
| `jdk.incubator.vector` | Rejected after a trial with a tiny program on JDK 25.0.3. Each start prints `WARNING: Using incubator modules`. The AOT cache is made with an error, and then reports `full module graph: disabled` and `Using AOT-linked classes: false`. |
| A plain loop with one sum | Java may not reorder the additions, so each waits for the last. Float64 vectors still use this. |
| A running sum that is stored 32 places ahead: `s[i + 32] = s[i] + a[i] * b[i]` | Chosen. The order is fixed by the language, and the JIT may still compute 16 steps at once. By the profile, a pass over 768 components takes about 110 ns. |

`DistancesTest` pins a hash of 48,000 distances, and gets it from C1 and from C2 at two vector widths. No Arm machine was at hand.
The machine code was not read: that the loops use vector instructions is inferred from their time. A copy of the sketches' loop took 82 ns, and 347 with `-XX:-UseSuperWord`.

## The search

`vector_top_k` is a table function that runs `SELECT key FROM t ORDER BY distance LIMIT k` on its caller's connection. SQLite's sorter then
holds the keys, and the connection's limits on time and memory apply with no new code.

| Design | Least and median time, ms | Inserts a second | Notes |
|---|---|---|---|
| Scan the table | 16.7, 21.5 | 5,600 to 8,300 | 1,200 ms for 200,000 vectors, which do not fit the cache of pages |
| Only read the rows, with no distance | 9.3, 12.6 | | The floor for any scan through SQLite |
| Sketches in the index | 6.7, 12.8 | 3,600 | Chosen |
| The same, with SQLite's cache at 32 pages | 7.3, 10.7, against 8.6, 12.4 just before | | Not kept. It saves 500 allocations a search, but the size would have to be put back after every kind of failure. It may suit all long scans. |

The first guess was that arithmetic is the cost, and that a scan with vector instructions would do. It was wrong: a 3 KB row fills a page,
and copying pages took 36% of the time, against 16% for the sums. So the search has to read fewer pages.

The index's b-tree now holds a sketch of each vector: rotated, rounded to 8 or 4 bits, with its length and the length of its
rounding error. That gives certain bounds on the distance, and a row is read only if it may be among the nearest. SQLite maintains the index, so
transactions, branches and failovers need nothing new. A cache of vectors in memory was not built: each write of a chat's memory would
end it, and most of millions of databases would be cold.

- A sketch must stay under about 1,000 bytes, or SQLite gives it an overflow page. So 1,536 dimensions get only 4 bits. Clustered vectors then took
  22 ms against a scan's 49, but nearly uniform ones took 63 against 47. Real embeddings were not tried. Four bits for all lengths would halve the pages
  for this benchmark, and was rejected as tuning to it.
- The index is ordered by the sketches' bytes, so a batch of inserts changes pages all over it. That is the likely cause of the slower inserts.
  An index's expression cannot name the rowid, and libSQL refuses a collation there.

## Reading the index's pages in Java

The sketches of 10,000 vectors fill about 10 MB of pages. A core that reads 10 GB a second needs 1 ms for them, and the 7.7 million products need about 0.2 ms.
An empty request over HTTP took at least 1.3 ms. So the roofline of this design is about 2.5 ms, and the target is 7.2.

Through SQLite, each page cost an allocation and a call into Java, and each entry another call. `PageSearch` now walks the b-tree itself, with the reader that schemas already had.
It also measures the likeliest rows first, so the others are held against a true distance, which halves the margin of doubt.
SQLite's query remains for a transaction that writes, whose pages may be in SQLite's cache alone, and for temporary and `WITHOUT ROWID` tables.

The guess above about the slower inserts was only half right. A batch of 100 changes over 256 pages, and such a commit emptied the database's cache of pages, so 29% of the leader's CPU went to loading the index again.
A commit of up to 4,096 pages now replaces or removes only its own. A first version also added its new pages, as a small commit does. `PageLoadsTest` showed that a bulk load then fills the cache, so it adds none.

These are single runs on five cores of a busy machine, in young JVMs.

| | Before | After |
|---|---|---|
| A search's CPU by the profile, in ms | about 7.8 | 5.9, and 8.3 when the machine was busier |
| The quickest of 1,400 searches, in ms | 9.3 | 6.7, and 7.3 |
| Inserts a second, of the first version | 813 | 1,655 |

Beside libSQL's index on that machine, the finished code made 2,539 inserts a second against 18, but a search's median was 16.2 ms against 24.0.
That says little, since our median was twice our quickest: a request waits for a core in several processes, and libSQL's call in none.

Of a search's CPU, about 45% is now finding and copying pages, which mostly waits for memory. A fifth is products, and a tenth is compiling its statements and sketching the query.

| Next lever | Trial |
|---|---|
| Multiply within the page, with no copy of the sketch | Built. In a small program a row took 72 ns against 92, which is 0.2 ms of a search. |
| A loop for each width of code, with constant shifts | 63 ns against 82. Not built. |
| Fold the shifts into the query's codes | 83 ns against 72, and 65 with a loop for 8 bits alone. Not built. |
| A pass for each of a word's four codes | 114 ns against 82. |

After that change, finding and copying pages is 46% of a search's CPU, and the products 21%. Each page costs three misses of the processor's cache in a row: its slot in the cache's index, its record's head, and its bytes.
The cache is on huge pages already, and its lock keeps one page's misses from overlapping the next one's. That is the main distance from the roofline.

The nodes' youth is another part. By the larger tables, 10,000 vectors cost about 5 ms, and yet a request took 11. On a busy machine, the first three rounds beside libSQL's index took 17.3, 13.6 and 12.4 ms
against its 20.2, 23.3 and 21.6. After 2,500 more searches they took 10.7, 12.0 and 11.0, against 18.9, 18.9 and 17.9. The timing now prints both sets.

## How the index knows its column

A function cannot tell for which index SQLite calls it, and yet it must refuse a vector of the wrong length. Triggers would show in the
schema, and the pre-update hook cannot fail one statement. So `CREATE INDEX` is rewritten to pass the shape as an option. It is spelled
`'search_l=200 for F32_BLOB(3)'`, because libSQL reads that as a default. Any tool can therefore replay our schema there.

## Back to libSQL

libSQL needs a graph in a shadow table. An empty graph would answer wrongly with no error, and no graph fails loudly. So the CLI builds
one when it exports a file. An edge should not: it takes memory for all vectors, and seconds for each thousand at worst. libSQL starts each search at a random node,
so each node has four edges along a random ring besides its near ones. In libSQL, that graph had a recall of 1 on 10,000 vectors in 50 clusters and in
1,000, and answered in 3 and 8 ms.

libSQL's `VACUUM` failed on the first such file. It replays indexes in the schema's order, and needs the graph's own index to come first. Its `VACUUM` also
leaves its list of graphs out of order, in its own files too, so an import drops that list before the integrity check.

## What the comparison with libSQL found

- It converts a float64 to a half by way of float32, and drops low bits before it rounds a small half. Ours does the same now.
- Its float8 padding is uninitialized memory, and the sign of a NaN that it computes follows the processor. Ours are fixed.
- It accepts a `UNIQUE` vector index, and then fails each insert as corruption. Ours refuses the index.

Testing bad vectors also found [a bug that loses a row](bugs/replace-fails-in-index-expression.md).

## Open

- The search's inner query is not part of its caller's program. A check of what a statement opens, as for a token of one table, sees it
  only if it is given to `Execution.checkPlanWith`.
- Each connection now defines 13 more functions. What that adds to opening one was not measured.
