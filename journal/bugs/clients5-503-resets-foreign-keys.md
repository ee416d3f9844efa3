# A 503 outside a transaction turned foreign keys on again, and a migration's retry deleted child rows

- **Promise:** D17, D5, P2
- **State:** fixed
- **Test:** `TrackedTransactionsTest.refusalsOutsideATransactionKeepForeignKeysOff`, `DeduplicatorTest.andAStreamWithASettingThatIsAskedAbout`
- **Cost:** Such a stream of `@tursodatabase/serverless` gets its 429 or 503 as an error within a 200, and its requests leave the edge's shortcut. Not measured.

An independent test of clients found it, with SQLite's own recipe for changing a table and one kill of the leader. It is another way to [the lost transaction's ROLLBACK](clients3-rollback-resets-foreign-keys.md).

**Cause.** That driver drops its baton at any HTTP error. Errors were answered within a 200 only inside a transaction.

**Fix.** A stream with a setting is marked outside a transaction too, and a refusal is answered as if a transaction had just been rolled back.
The baton that follows is marked as well, since refusals come in runs; the earlier fix had that hole. It has a new name, since the refused request may have spent the old one.

A broken connection still makes the driver drop its settings, which no server can see.
