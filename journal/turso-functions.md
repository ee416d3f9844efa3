# Turso's functions

Apps that were written for Turso call `uuid4()`, `REGEXP`, `generate_series` and about 130 other names that it preloads from sqlean. We write no C and load no extension,
so they are in Java, on RE2/J, Commons Codec, Commons Text, ICU and Guava.

## A connection gets a function when it is mentioned

Defining them all would cost every open, and opens are a large part of a wide load's CPU.

| Way | Outcome |
|---|---|
| Define them all at the open | Not tried. The 15 functions of vectors had already made opens slower. |
| Define them after "no such function", and compile again | Set aside on paper. `VACUUM`, `ALTER TABLE` and SQLite's own recompilation meet that error in the middle of a step, which cannot be repeated. |
| Add them to SQLite's table of built-in functions | Set aside on paper. It needs SQLite's private structures. |
| **Define those whose names appear in a statement's text or in the schema** | Chosen. A name can reach SQLite in no other way. |

The schema's functions are defined when the file is locked, and not when a connection is borrowed, since a transaction can load another stream's schema at its first read.
The functions of vectors are now defined in this way too.

## Stopping a function

SQLite cannot interrupt a function. RE2/J reads its input through a `CharSequence`, so `WatchedText` checks the request's time there, and a long match needs no limit of its own.
RE2/J puts no bound on a compiled pattern, and `((a{1000}){1000}){1000}` would fill the heap, so a bound is computed from the text first. The other slow functions have limits on their arguments.

## Compared with sqlean

12,100 random calls ran here and on the copy of sqlean that libSQL bundles.

- They showed three faults of ours. `regexp_replace` split an emoji at an empty match, because RE2/J moves on by one `char`. `translit` gave two question marks for an emoji. `text_last_index` of the empty text was off by one.
- The rest of the differences are sqlean's: `jaro_winkler('m', 'm')` is 0.3 there, `caverphone('Lee')` lacks its L, `osa_distance` is sometimes one too low, and `text_like('%a%', 'aB_')` is false. We kept the published definitions.
- With `ß` among the inputs, sqlean's `text_upper` lost characters and then ended the process, so that letter was left out of the comparison.

## Statements that SQLite's parser refuses

Our SQLite lists `ENABLE_UPDATE_DELETE_LIMIT` among its options, and still refuses `DELETE … LIMIT`: the option must be set when the parser is generated, and the published source has a parser without it.
So a statement that fails with a syntax error is translated, and the translation is compiled and cached in its place. Other statements pay nothing.

- The clauses move into a subquery on the row's key. That puts `LIMIT ?` before `RETURNING ?`, which would swap two arguments. The subquery therefore mentions `RETURNING`'s parameters first, in a condition that is always true.
- The subquery names the table with its schema. Otherwise a `WITH` clause of the same name would choose the rows.
- A file in Turso's MVCC mode is refused. Nothing in the file says whether its log has been checkpointed.

## Why `RANDOM ROWID` counts up

Release 0.4.0 accepted and dropped the option, so an app that took such ids for secrets was exposed. It is [now refused](bugs/random-rowid-counts-up.md). We looked for a way to make them random, and stock SQLite has no clean one.
It picks a random rowid only while the table has a row with the greatest possible one. The first three ways were tried on SQLite 3.40, and the others were only reasoned about.

| Way | What goes wrong |
|---|---|
| `INTEGER PRIMARY KEY DEFAULT (random())` | SQLite ignores the default, and gives 1. |
| A trigger that renumbers each new row | `RETURNING` and `last_insert_rowid()` give 1, which is no longer the row's id. |
| Triggers that add the greatest row before an insert, and delete it afterward | The id is random, and is reported rightly. But the extra row breaks `NOT NULL`, and stays behind after `ON CONFLICT DO NOTHING`. |
| Keep that row for good | Every query sees it. Behind a view, upserts and `ALTER TABLE` fail. |
| Set the flag in SQLite's cursor, as libSQL does | It is in a private structure, which differs among the libraries that an operator may choose. |
| Mark the table with a comment, and rewrite each `INSERT` to give an id | This came nearest. But a trigger's inserts, a dump's and a replica's do not pass through the rewriting. SQLite also draws again if an id is taken, where a rewritten `REPLACE` would delete that row. Each needs a rule of its own, and libSQL would still not know the comment after an export. |
| Refuse the option | Nobody is exposed, but such a database could not be imported without editing its schema. |

## Small and large

These are medians of five requests from `npm run wide`, in ms, on three cores of a busy machine. No time grows faster than its input.

| Work | Small input | Small | Ten times as large |
|---|---|---|---|
| Calls of `uuid7` | 20,000 | 24 | 147 |
| Of `sha256` | 20,000 | 28 | 193 |
| Of `REGEXP` | 20,000 | 61 | 326 |
| Of `levenshtein` | 20,000 | 75 | 542 |
| Of `split_part` | 20,000 | 33 | 241 |
| Rows in `stddev` | 20,000 | 14 | 66 |
| Letters for `^(a+)+$` | 100,000 | 17 | 96 |
| Rows inserted, and deleted with `LIMIT` | 20,000 | 51 | 280 |
| Different reads, with a token for a database | 500 | 31 | 160 |
| With a token for a table | 500 | 35 | 218 |
| Rows of CSV, imported by the command | 50,000 | 3,295 | 7,295 |
