# An account over its limit could have databases copied

- **Promise:** U12
- **State:** fixed
- **Test:** `CopiesTest.anAccountOverItsLimitGetsNoCopy`
- **Cost:** none

**Found by** reading the code. Shown by the unit test only.

The lead was a branch into a pinned group. That does not happen: the sequencer refuses for the limit before it names another shard. But the edge counts refused branches too, and after 16 it spreads the source over nearby shards.

**Fix.** A shard makes no new copy for an account that may not grow.
