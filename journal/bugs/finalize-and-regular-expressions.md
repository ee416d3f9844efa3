# The finalize to level 5 left some indexes stale, and made a read wait

- **Promise:** O19, D4, D11
- **State:** fixed
- **Test:** `EditionUpgradeTest`; `DoubtfulWordsTest`
- **Cost:** a stream ends at the finalize if its temporary definitions have a regular expression

**Found by** the tester of the operator's tools, in [the fix of regular expressions](../regular-expressions.md).

| How it showed | Cause | Fix |
|---|---|---|
| A full-text search missed a row, and found it after its delete | The upgrade passed over full-text indexes, though their `content=` may be computed with a regular expression | Such an index is rebuilt if it is sound by the first edition only. If it has only some rows, those are indexed anew. |
| A temporary index missed a row | Only the main schema was looked at | The stream gets `STREAM_EXPIRED`. |
| A read waited 9.7 s for an open transaction | The upgrade waited for the write lock | The request goes on with the first edition, and a later one upgrades. |

Keeping the first edition for a stream with temporary tables was set aside: another stream may rebuild the main indexes under it.

We found a fourth ourselves. An import took a file of 0.4.0 for an older SQLite's, and computed again stored values that 0.4.0 had kept. It now looks only at that file's regular expressions.

**Left.** If a trigger passes a regular expression's result to a full-text index, those are the app's own words. They stay, and a later `'delete'` may compute others.
As after any commit, a transaction that has only read before the upgrade's commit gets `SQLITE_BUSY_SNAPSHOT` when it writes.

**In 0.6.0.** An index that a trigger feeds so is [refused until its owner fills it again](../doubtful-words.md).
