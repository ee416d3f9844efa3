# A create got 200, though an override had marked its database as lost

- **Promise:** A database can be queried once its create is acknowledged
- **State:** fixed
- **Test:** `OverrideTest.aCreateThatAnOverrideMarksAsLostIsNotReportedAsMade`, `norIsABranchOrADatabaseThatWasLostAfterAMove`
- **Cost:** A branch takes one more round trip, from its edge to its shard's leader. Not timed.

The last independent test of 0.4.0 found it. A create reached the catalog while its shard had no leader, and the operator overrode the shard. The create, or its repeat under the same key, got 200.
Every query then got 503, because the database was [marked as lost](override-loses-unconfirmed-create.md). No written data was lost.

**Cause.** The edge, or for a branch the sequencer, only asked whether the shard had passed the create's entry, which it had.

**Fix.** The shard also says whether that database is lost. The create then gets 504, with the advice to delete it and create it again.

The first fix mended only one of the edge's three ways to the sequencer. A branch still got 200, and so did a repeat whose source had gone. All three now end in one method, which asks the shard.
A repeat also asked the shard on which the database was born, though it might have moved and been lost elsewhere. The sequencer now names its present route.
An upload begins with a plain create, and its parts go to the database itself, which refuses them if it is lost.
