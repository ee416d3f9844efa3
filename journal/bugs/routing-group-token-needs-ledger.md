# A group's token needed its account's ledger shard during an outage

- **Promise:** B7
- **State:** fixed
- **Test:** `StaleRoutingTest.aReplicaThatIsOlderThanAnAccountLetsItsGroupTokensInOnlyIfNoOtherCanSay`
- **Cost:** while an edge reaches only such a replica, a rotated token of a younger account works where it used to get 503

**Found by** an independent test of routing.

**How it showed.** The one replica in reach had been down while the account was made, and the account's ledger shard was out of reach. Database tokens worked, and group tokens got 503.

**Cause.** A replica that lacked only a group answered, and the group counted as never rotated. One that lacked the whole account refused.

**Fix.** It answers in both cases, once its peers and the shards have failed to help, and only if the account is younger than its log. The edge still tries every other replica, and forgets no rotation that it knows. API tokens get 503 as before.

**The price.** This is the choice that already holds for any rotation that a cut-off replica has missed: the rotations in doubt are those since its log ended. The nodes in reach cannot tell whether there was one, so either queries or the rotation must wait.
A replica with an empty or partly filled disk answers nothing, so no older rotation is undone.

**Considered and not built.** Sending rotations to the data shards too would shorten the doubt to the partition itself. An entry of the feed goes to one shard, so it needs a new way to spread them.
