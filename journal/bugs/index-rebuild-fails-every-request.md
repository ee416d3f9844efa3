# After a newer SQLite, a database whose indexes cannot be rebuilt failed every request

- **Promise:** O19, D8
- **State:** fixed
- **Test:** `IndexUpgradeTest.uniqueIndexThatNoLongerHoldsStopsWritesUntilItIsMended`, `StaleIndexesTest.aDatabaseOpensThoughAnOlderUniqueVirtualColumnNoLongerHolds`, `indexesThatDoNotFitInOneTransactionAreRebuiltOneByOne`
- **Cost:** such a table has two triggers of ours, and takes no `INSERT` or `UPDATE` until its owner mends it

Known bug 4.8. If a unique index no longer held, or the rebuild passed a limit, each request failed, and no SQL could mend the database.

**Fix.** One rule, in `WriteStops`: what only the owner can bring up to date gets triggers that refuse the harmful writes, and say what to run. An index that cannot be rebuilt is replaced by one that is not unique,
or by none, so reads and deletes are right. For a rebuild that passes a limit, `DROP INDEX` now runs ahead of the upgrade. Its commit keeps the old mark in the header, so the upgrade stays due.

| Weighed | Why not |
|---|---|
| Rebuild the index with its duplicates, and call it unique again | SQLite stops at a unique index's first match, so a look-up would miss the second row. |
| Refuse the table in the authorizer | The list of such tables would have to follow branches, restores and exports, or be worked out at each waking. No row could be deleted, since that needs the index. |
| Set indexes aside after a timeout too | A starved host would change sound schemas. |

**Left.** The index of a virtual column's `UNIQUE` constraint cannot be dropped. To take it out means editing the table's text and renumbering its other constraints' indexes, on the only copy; that was not built.
Such a database, and one whose rebuild passes a limit, still fails requests with the cause.

**In 0.4.0.** Both kinds of database that were left now open. Only [the statements that would use the index](../stored-columns.md#stale-indexes) fail, so `DROP INDEX` needs no rule of its own.
