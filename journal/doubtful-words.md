# Full-text words that no upgrade can mend

## The problem

Two kinds of full-text index kept old words after an upgrade, and their searches then missed rows or found deleted ones. One gets its words from [a trigger's regular expression](bugs/finalize-and-regular-expressions.md). The other is [an FTS4 index of some rows](bugs/full-text-old-spelling.md), with `matchinfo=fts3` or `languageid`.

Neither can be mended, but both can be recognized. A study proposed to list them during the existing upgrade, in about 25 lines. That would have missed every database that 0.5.0 had already marked as up to date.

## Options

All but the last were only reasoned.

| Option | Result |
|---|---|
| List them within the existing upgrade | It misses those databases. |
| Look at each wake, with no mark | An index that its owner has filled again would be listed again. |
| A third `Edition` | No function has changed. It would end streams with temporary patterns, and rebuild sound indexes. |
| A mark of its own, 800, and a second step after any other upgrade | Chosen. An upload leaves the step to its host, so it is written once. |

The mark needs level 6, since 0.5.0 takes an unknown mark for that of 0.2.0, and would upgrade the database again.

A commit that crosses the finalize keeps the old mark, so the step is still due. The step waits for the write lock. The upgrade of regular expressions does not, but there the old edition could go on giving right answers.

## What it costs

Nothing records when a word was made. So a sound index is refused too if 0.5.0 filled it, if it comes in a dump, or at a later upgrade of SQLite. Its owner drops one view. We never refill an index ourselves, since only the app knows which rows belong in it.

On real nodes, a row was indexed under 0.4.0 and deleted under 0.5.0, which still found it. After the finalize to level 6 the search was refused, and after a refill it found nothing. Without the change, 12 of the 19 cases of `DoubtfulWordsTest` fail.
