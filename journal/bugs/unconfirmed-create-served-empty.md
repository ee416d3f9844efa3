# An override made a written database anew, if its create had got 504

- **Promise:** C32
- **State:** fixed
- **Test:** `OverrideTest.aDatabaseThatWasWrittenThoughItsCreateGot504IsNotMadeAgainEmpty`
- **Cost:** After an override that may have lost writes, every create that was waiting for the shard is marked as lost. Some were made before.

The engineer who tried to [spare unconfirmed creates](override-loses-unconfirmed-create.md) found it by reading, and the test showed it in the simulator.
A shard had a create from a routing replica while the sequencer could not reach it. The client got 504, found the database by its name, and wrote to it. After two disks were lost and the shard was overridden, the database answered without that write, and nothing marked it as lost.

**Cause.** The sequencer took a create that nobody could have confirmed for one that the shard had never committed.

**Fix.** Every entry before the override's closing counts as possibly committed. Routing replicas already answered so, and the sequencer's own bookkeeping is deleted.

The test passed at first. Emptied routing replicas begin a new epoch, which forgets that bookkeeping, so the bug took hosts that are no routing replicas.
