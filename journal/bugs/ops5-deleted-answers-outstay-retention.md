# Rows of a deleted database outstayed the backup's retention, in stored answers

- **Promise:** O34, S28
- **State:** fixed
- **Test:** `DeletedAnswersTest`
- **Cost:** Two seeks for each database that is deleted or has left

An independent test of backups found it. A row that a request with an idempotency key had returned was still in snapshots after the database's pages had left the backup.

**Cause.** Receipts went only with their day, 24 to 48 hours later.

**Fix.** They go with the database's pages, in the garbage that the leader logs after a delete or a move.

**Set aside, by reasoning.** Removing them as the delete is applied: a replica that applied it before the upgrade would hold other bytes than its peers.
