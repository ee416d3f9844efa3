# A job listed a lost migration as done

- **Promise:** a database that is `done` has had the migration
- **State:** fixed
- **Test:** `JobLossTest`
- **Cost:** a migration's record has about 12 bytes for each shard, and a call about an ended migration asks a routing replica for the shards' eras

**Found by** reading, and listed as a known issue. After an override or a restore of a data shard, a job still called every database done, and a retry did nothing.

**Cause.** The ledger shard kept a data shard's word for ever, although that word holds only within the era in which it was given.

**Fix.** A migration's record counts the done databases of each shard, with the earliest era in which the shard said so. Once that shard has been overridden or restored, those databases show as under way. The ledger's leader asks for their marks, follows those that have moved, and logs the ones without a mark as failed. The check ends with its count, which takes effect only if it equals the record's. So an answer of the old era that is logged during the check cannot slip past it.

**Rejected.** Running the script again unasked would apply two lost migrations in either order. Rewriting the targets in one entry would stop the ledger's loop for as long as it takes to read 80,000 records.

**Two later fixes.** If the owner undid the migration and that restore left the database's history, an override listed it as `MIGRATION_LOST`, and a retry applied it again. From level 5 a record keeps its latest 32 undone marks beyond its history, which `UndoneMarksTest` shows. And the results now list a database that is being checked as `under_way`, where they left it out.
