# A create got 200, though an override had marked its database as lost

- **Promise:** A database can be queried once its create is acknowledged
- **State:** partly fixed
- **Test:** `OverrideTest.aCreateThatAnOverrideMarksAsLostIsNotReportedAsMade`
- **Cost:** none

The last independent test of 0.4.0 found it. A create reached the catalog while its shard had no leader, and the operator overrode the shard. The create, or its repeat under the same key, got 200.
Every query then got 503, because the database was marked as lost. No written data was lost.

**Cause.** An edge acknowledges a create on the shard's own word, which saves a round trip. So the sequencer cannot tell whether the old era had committed it, and the override
[must not make the database anew](ops3-override-serves-empty.md). The edge only asked whether the shard had passed the create's entry, which it had.

**Fix.** The shard now also says whether that database is lost. The create then gets 504, with the advice to delete it and create it again.

**Left.** The database is still marked as lost without need. A branch does not wait at the shard, so its repeat can still get 200.
