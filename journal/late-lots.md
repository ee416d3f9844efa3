# Lots that arrive late, and rows that were thrown away

## A lot must be confirmed

A lot that was sent again used to be safe only while the first was still running on the same leader. A first lot that arrived *after* the second had
answered ran in full. `LateLotsTest` delivers every lot of a job once more after its end: all 40 databases of a cancelled job changed, and so did one that was listed as failed.

Only the last option was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| A deposed driver stops its calls | A paused host does not know that it is deposed, and its bytes may already be in a socket. |
| The lot carries the ledger's term, and a shard refuses lower ones | It misses a late call of the same term. A counter would mend that, but each shard would have to log it for each job, and drop it again. |
| The shard asks the ledger whether the targets are still started | A verdict can be on its way to the ledger's log while the late lot asks. |
| The shard takes the lane, and then asks whether this lot is still awaited | Chosen. It stores nothing. Any later lot finds the lane taken, or a later leader. |

The other calls of a ledger's leader were read for the same mistake. Rechecks and size audits only read, and log their findings in their own shard under a check of what they saw.
Forgetting a deleted account is right at any later time, since its id is not used again.

## Rows are kept once they are read

A lot had to fit into one log entry, so a shard threw away results past 256 KiB and ran them again. Each run was billed.
Running one database at a time would have ended that, at the price of a round trip for each. Billing later would have hidden the waste and kept it.

Now the driver sends a query to only as many databases as could all give their most rows within the job's 32 MiB, and outcomes are logged in several entries.
Each shard may have one target beyond that, so absent shards cannot hold all the room. A query therefore has about 128 databases under way, where it had 256 for each shard. The effect on its speed was not measured.
