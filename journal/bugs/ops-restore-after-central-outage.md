# A fleet's restore dropped every write since a central outage began

- **Promise:** O27, O33, B7, B8
- **State:** fixed
- **Test:** RestoreTest.writesPastTheCatalogAreKeptAndSoAreThePagesOfDatabaseThatStays, hostUploadsThePublishedEntriesThatTheSequencerHasLeft, shardVouchesForItsDatabaseDuringCentralOutage
- **Cost:** three hosts ask a routing replica every 2 s, and list the end of the catalog's log when it has changed; not measured

An independent test of the operator's tools killed the control nodes just after some creates, wrote for 40 s, and then lost the fleet.
The restored databases had none of those rows, though the backup had them all.

A shard's replay ended at its first feed entry that the catalog's backup lacked. Only the sequencer uploaded the catalog, so in an outage that gap never closed.

- The replay now passes over those entries and goes on. Once it has passed over a delete, it leaves out the removals of pages too, since some are of a database that stays.
- That alone would still lose a database that was made or moved in the catalog's last seconds, with all its writes during the outage. So hosts upload the
  entries that the sequencer has left. They have what a routing replica knows to be published, which can lack the sequencer's last tenth of a second.
- Nobody can claim a time for the catalog during the outage, so an export for such a time goes by the shard's log, if that shows no delete and no move.

Rebuilding the catalog's tail from the shards' logs was rejected: they lack the entries of no shard, and a snapshot has swallowed the rest.

The tester saw the script fail, and it holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
