# A host on its disk from a fleet of one served its old state

- **Promise:** B8, B9, F3
- **State:** fixed, but for a limit
- **Test:** `RestartRuleTest.norWhileItReachesNobodyUntilTheSequencerHasNamedTheHosts`; for what is left, `raft.KnownBugsTest.aNodeWithEveryRoleServesNothingFromItsDiskOfAFleetOfOne`, expected to fail
- **Cost:** After a reboot, a shard of one replica waits for the sequencer or [all control nodes](lone-host-waits-for-centre.md), so with those down it serves only after the override. Shards of three are not touched.

The manual admitted it (known bug 1.1), and an independent test of disks showed it. A fleet grew from one host to three. The first got its old disk and fleet file back,
reached no other host, read an old value, and took a write that was then lost.

**Cause.** A lone voter asked only the hosts that its old disk and file knew, which were none.

**Fix.** It now has the sequencer name the hosts first (`raft/recovery/FleetHosts`). [An earlier look](../restart-rule.md) set that aside, since a query then waits for the centre.
We now take the wait over the loss: it comes only after a reboot, and only where a shard has one replica. The script failed on 923f892 and holds now.

**Left.** If that node is also the only control node, and the embedded central store is on the same old disk, it asks itself. No fix is possible there: while nobody reaches it,
every input is that of a true fleet of one node after a power cut, which must serve (F10).
