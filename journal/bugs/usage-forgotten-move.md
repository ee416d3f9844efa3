# Sizes stayed wrong after a shard forgot a move

- **Promise:** U2, U12
- **State:** fixed
- **Test:** OverrideTest.sizesAreRightAfterAShardHasForgottenMovesBothWays
- **Cost:** After a loss, each shard of each affected account scans that account's records twice, and again when the account reaches a new shard. Not measured.

The manual stated it (known bug 2.5). There is no script.

**Cause.** A move leaves a database's size in the source's total, so that the sum is right whichever shard reports first. If one of the two forgets the move, the totals no longer cancel.

**Fix.** When a total comes in a new era, the ledger puts the account in doubt. `SizeAudit` asks each of its shards how far its total is from the records that it holds,
twice, while none of its databases is passing between shards, and takes the sum of that off. It waits as long as one of those shards is down.

**Set aside, by reasoning.** Totals of what each shard holds would count a moving database twice or not at all for a moment, and block or free an account wrongly.
Writing off a difference after a timeout would do so whenever a shard is cut off from the ledger during a move.

Each test named above was seen to fail with the fix switched off.
