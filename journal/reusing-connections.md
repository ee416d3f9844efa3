# Reusing SQLite connections

**Problem.** Opening a connection and compiling a query costs 114 µs, and running it 2. So connections must be reused, and f6cb6e1
showed how that goes wrong: a snapshot kept after a virtual table's rollback, a replaced view that still answered, and old statistics
and full-text settings. In each case we had trusted SQLite to notice.

## The rule

| Option | Verdict |
|---|---|
| Mend each case: check the cookie for cached reads too, and so on | Not built. It says nothing about the next case. |
| With statistics or virtual tables, forget everything after any other connection's commit | Built first (commit 7a620a0). Right, but a read of the committed version and a write on the head would each reload the schema. |
| Name all that a connection remembers, and judge a commit by the pages that it wrote | Chosen. |

What is remembered is the header's settings, the schema's rows, and the rows of `sqlite_stat*` and FTS5's `*_config`. A commit that
touches any of them starts a new `SchemaMemo`, so the check before a statement is one comparison of references. The authorizer could
not have told us, because FTS5 compiles its write to `*_config` once and keeps it. The list rests on the fixed set of modules that a
connection may use: a new module has to be read for what it keeps.

`ReuseDifferentialTest` compares pooled connections with ones that are used once. Plain SQLite is no reference, as it has the same faults.

| Rule taken out | Seeds of 20 that fail |
|---|---|
| No snapshot outside a transaction | 11 |
| Reload when the schema differs | 20 |
| A write to statistics or settings is a change of schema | 10 |
| Drop cached pages when the content differs | 6 |
| Forget after a write that was undone | 0. SQLite 3.54 seems to reload FTS5's settings by itself. The rule stays, as we trust it with nothing else. |

The test also found two things that we had not guessed. A second `ANALYZE` leaves some of the first's estimates, and `ALTER TABLE`
loses the statistics, both on the connection that ran them.

A full pool also [turns connections from one schema to another](cheap-misses.md), which changed some of the figures below.

## What a request costs

`SessionBenchmark`, in µs, with SQLite 3.54.1. The machine was shared, at load averages of 20 to 50, and one build's runs differed
by up to a half. The old figures are wall time from one run of that release's benchmark, whose table has one column less; the new
are thread CPU time, the least and most of seven runs, five of them with other settings of the lookaside and pages.

| | f6cb6e1 | Now |
|---|---|---|
| Point read | 5.0 | 1.7 to 2.2, and no allocation |
| The same, compiled each time | 15 | 8 to 15 |
| Update and commit | 16 | 6.5 to 9.4 |
| The same between `BEGIN` and `COMMIT` | 39 | 7.2 to 11 |
| Point read over 10,000 databases of 300 accounts, one schema | | 5.4 to 14.5 |
| The same, half with their own schema | | 7.9 to 10.3 |
| Three tables, three indexes, ten rows and a first read | | 240 to 330 |

The prototype, with no sandbox, took 2.2 µs for one database and 3.7 or 8.1 for 10,000. In a profile of a loaded cluster, SQLite and
the engine's Java were 11% of the loop.

| Step | Its own gain |
|---|---|
| Bytes in and out, with nothing allocated | Most of the point read's; it was not timed apart from the pool. |
| Watching for `OR FAIL` only in statements whose triggers write | A transaction of one update, from 23 to 8. Without triggers, `changes()` already says what was kept. |
| A lookaside of 6 KiB, and four pages of a connection's own | Nothing that showed above the noise in a read. They are kept because they remove its allocations, each of which is an upcall. `replace()` went from 1.0 to about 0.6 µs a call. |
| Critical downcalls for a column's type, integer and length | Nothing that showed, though the transitions were a quarter of the profile of 1,000 rows. |

A scan of 3 million rows took 220 to 340 ms, and the same library on a file 220 and 350.

## What went wrong

- **A simulation did not replay.** SQLite asks the allocator how large a block really is, and grows into it. `malloc_usable_size`
  depends on the process's past, so the number of allocations, and with it of progress reports, differed between runs. The blocks now
  come from the library's own allocator, which reports the size that was asked for.
- **A list of cheap functions cannot keep `LIKE` off the loop.** The authorizer never hears of one in a `CHECK`, an index or a generated
  column. A brief turn sets the limit on patterns to 0, and takes that error as the sign to give up.
- **A callback's failure can be swallowed.** `quick_check` reported a page that we refused for time as damage. Any step or compilation
  that ends well after a callback has failed now fails, and cannot commit.
- **Leaving others a third of every pool** made the limit on a stream's memory unreachable while that pool was no larger than the limit.
  A pool has to be half as large again as one stream's limit.

## The cost of a whole stream

A whole stream, from its request's bytes to its answer's, over pages in memory:

```sh
bin/flotilla --version && mvn -q -Dquick test-compile
"$(bin/find-jdk)/bin/java" --enable-native-access=ALL-UNNAMED \
  -cp 'target/test-classes:target/program/*' dev.flotilla.sql.SessionBenchmark
```

One run on the machine of the benchmarks, at a load average of about 30, with SQLite 3.54.1. Runs differ by up to a half.

| µs of CPU | One database | 10,000, of one schema | 10,000, half with their own schema |
|---|---|---|---|
| Point read, which allocates nothing | 2.1 | 6.5 | 10 |
| Update and commit | 6.5 | 14 | 19 |

A read that has to be compiled takes 9 µs, and one that has to open its connection 114 µs. An idle connection holds about 50 KiB.
