# A replica's next push undid a restore

- **Promise:** `restores-in-place`; each write is applied once
- **State:** fixed
- **Test:** "is not sent again after a restore" in `e2e/src/pushes.test.ts`
- **Cost:** a restore reads the schema while its database is stopped, and copies the marks if there are any

**Found by** an independent test of replicas. `@tursodatabase/sync` pushed a mistaken `DELETE`, and the owner restored in place. The replica pulled and pushed with no new write, and the table was empty again.

**Cause.** The client asks the server's table `turso_sync_last_change_id` which of its changes are unsent, both in a push and in the pages that it pulls. The restore set that table back too.

**Fix.** `PushMarks` writes the present rows of that table over the content, in memory, and the restore commits those pages with the rest. A second commit would have left a gap for a pull or a crash.

An override, or a shard's restore from its backup, loses a push together with its mark. The replica then sends it again, and it is applied once in the history that remains. This was reasoned, and not run.

A new database under an old name has no marks either, and got the same changes. [A tag in each change's number](sync-push-names-no-revision.md) now refuses them.

**In 0.6.0.** The next database of a name refuses the old replica's pushes only because [it does not have the setting](../accepting-pushes.md). With it, they arrive.
