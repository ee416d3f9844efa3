# LIKE and GLOB on blobs, and SQLite's compile options

**Problem.** Our SQLite is built with `LIKE_DOESNT_MATCH_BLOBS`, and stock SQLite and libSQL are not. A review showed that
`DELETE FROM f WHERE name NOT LIKE 'keep%'` deleted the blob `keep.txt`. The option does two things. The function answers false for any blob.
And when SQLite searches an index for a pattern's fixed start, it leaves out the second pass, over the index's blobs.

| Option | Verdict |
|---|---|
| Another build from conda-forge or Debian | Ours and the nine other conda-forge builds that we opened, from 3.50.1 to 3.54.1 on x86 and Arm, have the option. So has Debian 12's. |
| The JDBC driver's build | It exports no C function, and lacks the pre-update hook and Geopoly. |
| Compile the unchanged amalgamation with our own options | The path not taken. It needs none of the code below, costs no speed, and gives Arm the same version. But a checkout would need a C compiler, and the source that we knew of was a copy in an npm package. |
| Rewrite `x LIKE p` in the text | It needs a parser, changes columns' names, and misses views, triggers and checks. |
| A function of our own, through the public API | It is right, but SQLite then never uses an index for a pattern. |
| The same, with SQLite's private flag that allows an index | It misses the blobs in that index. |
| The same, and such a plan runs only while its index has no blob | Chosen. |

## The design

- `PatternFunctions` turns a blob into text and calls SQLite's own function, so no matching is written twice. It writes to two fields of
  the private `FuncDef`. At load it has `PRAGMA case_sensitive_like` fill one in, and refuses the library unless each field is where it expects.
- The flag is off, except while a tenant's statement is planned. Any other compilation, such as one that SQLite starts by itself, is right with no check.
- `TextRanges` finds a plan's searches of an index in its program. `BlobSearch` seeks a blob there before each run. If it finds one,
  `PatternRanges` has the statement planned again with the flag off, until the blob is gone.
- The search and the statement see the same commit, because that is fixed within a turn. A write that has waited for the lock searches again.
  The first write of a transaction takes the lock before it searches, or the search would pin a snapshot and the write could not wait.

A pattern does not narrow an index's search in four cases where it did: the column holds a blob; it is in the optional table of an [outer join](bugs/outer-join-on-a-pattern.md); the index's earlier columns have about 32 or more
distinct values, in which case they still narrow it; or a trigger searches an index that its statement also adds to.

## What it costs

These are µs of one thread's CPU time for a whole request in `SessionBenchmark`, on an otherwise idle AMD EPYC. 702dbc66 and 8305d420
ran alternately, three times each, with five benchmarks at once on 32 cores.

| Request | Before | After |
|---|---|---|
| `LIKE ?` through an index of 10,000 rows | 13.9 to 24.8 | 32.3 to 41.7 |
| The same with a literal, compiled each time | 13.3 to 15.9 | 34.2 to 39.6 |
| `LIKE ?` through an index's second column | 13.9 to 18.9 | 28.9 to 30.8 |
| `LIKE '%…%'` on each of 10,000 rows | 754 to 762 | 1,175 to 1,209 |
| Opening a connection, a query and closing it | 131 to 157 | 145 to 178 |
| A point read | 1.78 to 2.02 | 1.75 to 1.83 |
| An update | 7.5 to 8.1 | 7.6 to 8.8 |

So the aim that patterns keep their speed was missed. A scan pays 43 ns a row for the call into Java. A bound pattern is planned anew at each run,
so its program is listed each time. A build without the option would end both costs.

Later, on a busy machine, such a request took 16.5 µs: 4.7 to list the program, 3.6 to look for a blob, and 2.6 to plan it again, as 702dbc66 also did.
The list could be remembered only if we knew on which arguments a plan depends, which SQLite does not promise, or if we read its private array of instructions. Neither was built.

**Wrong guesses.**

- The search for blobs first belonged to its statement, so each new literal compiled three more statements. It now belongs to the connection,
  which took such a request from 11,800 allocated bytes to 5,000.
- Defining three functions looked free. But each definition keeps two blocks of the connection's small lookaside for good. A connection now gets its lookaside after its functions.
- The differential test's first failures were not ours. SQLite 3.55 gives `x''` for `substr(x'', 1, 2)`, where 3.54 and libSQL give NULL.
  And SQLite carries a case-sensitive pattern's range over a join on a `NOCASE` column, and loses rows. With `v TEXT COLLATE NOCASE`, indexes on `v` and on
  `v COLLATE BINARY`, and the rows `a`, `A` and `A`, `SELECT count(*) FROM t a JOIN t b USING (v) WHERE b.v GLOB 'a*'` gives 1 instead of 3. libSQL does the same.

## Every option that differs

We compared our builds (3.54.1 for x86, 3.51.2 for Arm) with npm's libSQL (3.45.1) and with the JDBC driver's 3.55.0, which stands for stock SQLite.
Arm's options were read from its file. `CompileOptionsTest` fails on any option that has not been judged here.

| Option | Who has it | Effect |
|---|---|---|
| `LIKE_DOESNT_MATCH_BLOBS` | We | It changed answers, and is mended above. |
| `DEFAULT_FOREIGN_KEYS` | libSQL | Each of our connections turns foreign keys on. |
| `DQS` | 0 in npm's libSQL; 3 on Arm, which is also the default | Each of our connections accepts a string in double quotes, as stock SQLite does. That libSQL gives an error. |
| `ENABLE_UPDATE_DELETE_LIMIT`, `ENABLE_PERCENTILE`, `ENABLE_MATH_FUNCTIONS` | We and the driver | More SQL works. libSQL has its mathematical functions from an extension. |
| `SOUNDEX`, `ENABLE_GEOPOLY`, `ENABLE_FTS4` | We and libSQL | More SQL works. |
| `ENABLE_STAT4` | We and the driver | Plans may differ after `ANALYZE`. |
| `MAX_EXPR_DEPTH`, `MAX_FUNCTION_ARG`, `MAX_VARIABLE_NUMBER`, `MAX_SCHEMA`, and the driver's other limits | All differ | Past a limit there is an error. Only `MAX_SCHEMA`, at ten million, is one that libSQL lacks, and none of ours is lower than its. |
| `STRICT_SUBTYPE` | We, on x86 | It is an error for a C function to set a subtype that it has not declared. |
| `ENABLE_FTS3_TOKENIZER`, `ENABLE_STMTVTAB`, `ENABLE_DBPAGE_VTAB`, `USE_URI`, `ENABLE_LOAD_EXTENSION` | Various | Each is turned off here. |
| `ENABLE_EXPLAIN_COMMENTS` | We | `EXPLAIN` fills its last column. |
| `ENABLE_PREUPDATE_HOOK`, `ENABLE_SESSION`, `ENABLE_UNLOCK_NOTIFY`, `HAVE_ISNAN`, `TEMP_STORE`, `USER_AUTHENTICATION`, and the driver's settings for memory and files | Various | They change no answer. |
| `EXTRA_INIT`, `JDBC_EXTENSIONS` | npm's libSQL; the driver | They add functions, such as libSQL's `regexp`, `uuid` and `generate_series`. Here those give an error, and an import that needs one is refused. |
