# An override of a moving shard left two of its voters in the old era

- **Promise:** B8, B9
- **State:** fixed
- **Test:** `HeirTest.itLeavesNoTwoNodesOfAMovingShardUnfenced`
- **Cost:** To override a moving shard that lacks two of its old and new members, the operator must start one of them, even empty.

The simulator's seed 27572 showed it at 4b860bc0, as usage that went down. A ledger shard's move had been redirected twice, so its placement listed five members and three wanted ones.
Two of the three real voters were cut off together. The other four nodes were a majority of both lists, so the override went ahead. The two elected a leader, and answered their own site's edge from the old state.
A data shard would have confirmed writes there, and then lost them.

**Cause.** The rule took the voters to be one of the two lists. In the middle of a move they can be any few of the nodes on them, and only two after one has lost its vote.

**Fix.** An override can do without one node at most, since no single node of a replicated shard is a quorum. Asking for a majority of the voters in the heir's log would not do: that log may be old.
