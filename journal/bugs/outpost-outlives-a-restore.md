# A read region answered for a deleted database after a restore

Found by the engineer who built read regions, by reading. No release had it.

**What happened.** All three members of a shard lost their disks while a delete was on its way, and the shard was restored from the backup within 2.5 s.
A restore applies the catalog's deletes as it loads. The new era's leader waited out the outposts' leases before it served queries, but it told the edge
at once that the delete was applied. The client got its answer while the read region still had a lease, and still answered.

**Cause.** The wait guarded the entries that the leader logs, and not what it says. It also looked for read regions in records which the restore had already removed.

**Fix.** A leader that does not serve yet confirms no entry, to an edge or to the sequencer. Whether a shard has had read regions is now in its summary, and outlasts the database.
A wait in every new era would need no such note, but would delay each override and restore by 3 s for fleets that have no read region.

**Tests.** Both are in `ReadRegionsTest`. `aDeleteThatARestoreHasAppliedIsNotAcknowledgedWhileAnOutpostMayServe` gets the deleted database's rows if the leader confirms early.
It takes a restore's steps itself, since the simulator has no backups. `aWriteAfterAnOverrideWaitsForAnOutpostWhoseRecordWasLost` gets a stale read if the wait is left out.
