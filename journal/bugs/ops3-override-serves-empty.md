# After an override, written databases were served empty

- **Promise:** C32, O25
- **State:** fixed
- **Test:** `OverrideTest.aLostCreateThatOnlyAnEarlierSequencerAcknowledgedIsNotMadeAgainEmpty`
- **Cost:** A create that an earlier sequencer had not yet delivered to the overridden shard is marked as lost, and must be deleted and made again. It was never acknowledged.

An independent test of the operator's tools found it in [the override's fix](disk-known-override-delete.md), before any release. Databases were created and written, and at once the
sequencer died and two disks were lost. After the override they answered 200, empty, under a clean status.

**Cause.** The shard makes anew the creates after the last that it had committed, and a new sequencer knew only a lower bound of that, from a checkpoint.

**Fix.** Everything that the sequencer inherited counts as possibly acknowledged.

The first try went back to the lower bound once the shard had answered this sequencer. The test passed, and the script still served one database of six empty:
an overridden shard answers too, with the cursor of its old copy.
