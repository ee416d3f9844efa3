# Moving a database between shards

**Problem.** A shard follows only its own entries of the catalog, and a token names a shard for ever. A move must not let a
delete or a rotation reach one shard while the other answers, must survive the catalog's trimming, and must carry a day of history
with a pause under 200 ms. All options but the chosen ones were only reasoned about.

## How the catalog records it

| Option | Verdict |
|---|---|
| The first shard stays the database's home, and relays deletes and changes | Every moved database depends on two shards for good. |
| One entry for two shards | Each entry names one shard's previous one, and trimming, digests and delivery all rest on that. |
| "Arrived" and "left", appended together | A new sequencer may keep only the first. In either order, trimming then loses a live database or revives a deleted one. |
| The start is a create on the target, the end is a delete on the other shard, and a change sweeps up | Chosen. Each prefix of the three entries is a valid state, and digests need no new rule. |

The database gets a new sequence number on the target. Keeping the old one fails when it moves back: its branches may still
hold its old layer there.

**Deletes during a move.** Sending the delete to both shards needs an acknowledgement from a target that may be down, and a
rule for every order of arrival. The sequencer instead ends the move first, and the source's log decides between freeze and bar. The price is that a
rotation or a change of configuration calls a long copy off.

## Finding it

| Option | Verdict |
|---|---|
| Keep forwarding records | A chain of hops, or a message to every earlier shard, and records that outlive the database. |
| Look every token's 404 up in the catalog | A deleted database's 404 would need a round of all sites, and become 503 in a partition. |
| Look it up only if a database with the same residue has left this shard | Chosen. The marks are bounded, and a false one costs a look-up. |

The edge used to answer 404 once every route of a complete round had refused. A whole move fits between the round and the refusal,
so now the refusals must come before the round.

## The copy

| Option | Verdict |
|---|---|
| A snapshot as for templates, then replay commits | Loses history. Records are keyed by page, so commits cannot be read back in order. |
| Keep the commits since the snapshot in memory | A second format, and lost with the leader. |
| Rounds of records by page, between two versions | Chosen. The leader's list of changed pages only makes a round cheaper, so a new leader needs nothing. |

The source starts the cut-over only when it knows that the rest fits in one parcel, so the pause does not depend on the database's size.

**Streams.** Ending them, as a failover does, would fail the next query of every WebSocket client. Waiting for them would never end. Open
transactions get 100 ms, and idle streams travel. Temporary tables do not, and a move gives way to them. Replaying `PRAGMA`s was
dropped: `foreign_keys` does nothing in a transaction, `case_sensitive_like` cannot be read, and `auto_vacuum` may write.

## What went wrong

- The size first left the source's total at the freeze and joined the target's at the handover. The two reports travel apart, so the
  outside checker saw an account that was over its limit grow for half a second. Overlapping them would block an account that is under
  its limit. Now nothing is transferred: the target counts only later changes.
- A sequencer barred a move and died. Its successor knew nothing, and the target waited out its minute of patience. The simulator
  found it once it demanded that moves end. A barred target now asks at once.
- The first target asked for the next round while it stored the last, so one that had just lost its majority could freeze a healthy
  database. Found by reading; it now commits first.
- An invariant twice failed on a correct run: it read a replica between two chunks of a snapshot, and it listed revisions by time, which
  hides all but the last of a millisecond.
- Looking further after any 503 sent a request again that may have killed its leader. That refusal now ends the search.
- The handover listed the volume's fields one by one, and would have dropped a field that was added minutes later.
