# A removed replica still counted against its host's history

- **Promise:** U25
- **State:** fixed
- **Test:** `HistoryTest.aReplicaThatHasBeenRemovedNoLongerCountsAgainstItsHostsHistory`
- **Cost:** none

**Found by** reading the code. Shown on simulated machines only.

**Cause.** `Host.shards` kept a shard's last state until the node restarted. Its history and its equal part were taken off the others' allowance, so their history could go early.

**Fix.** The host hears when a state machine is closed, and forgets it.
