# The audit list in the ledger

## The problem

Each edge kept its calls on its own disk and gave one other edge a copy. Nothing made a new copy when one was lost, so [replacing both edges lost the calls](bugs/fleet-drained-audit.md).
A reader had to ask every edge, and a restored fleet had no list.

## The design

The ledger's shards store the list, so Raft repairs it and the backup has it. An edge's rings are now an outbox. A sender takes up to 1,000 entries from a ring and gives them to any ledger shard as one block.
It moves to the next shard after 1,000 entries or a failure. A reader asks the ledger's shards, of which there are eight at most, and drops what it gets twice.

| Question | Chosen | Set aside, by reasoning |
|---|---|---|
| Which shard? | Each in turn | The account's shard: one tenant makes most creates, and a denied call has no account. A hash of the entry: each batch would become eight, and one dead shard would block the ring. |
| What is a row? | A block, which replicas never parse. It costs two seeks, a put and about one delete. | An entry, keyed by time and hash. That stores nothing twice, but costs each replica a read, a put and a delete for every call, on the loop that serves queries. |
| What goes when a ring is full? | The block that came first | The oldest by time: an edge with a slow clock would lose its entries at once, and a fast one's would never go. |
| What is the bound? | Bytes | Entries: a stranger chooses how long a denied call's path is. |

An edge flushes ten times a second, so it logs about ten blocks a second for each kind of caller, whether it takes 30 calls a second or 3,000.

On real processes, a fleet of three edges had 3,003 entries under release 0.3.0, and listed the same 3,003 after the upgrade. It then took 100,000 calls, and listed each once.

## What it costs

- A call reaches the list about 100 ms and a commit after its answer. The first page waits 300 ms, so that someone who looks right after a call finds it.
- An edge that is cut off holds its calls back, and the list does not say so. Only asking every edge could.
- At the upgrade, each edge sends its rings and its copies of others' rings, since a copy may be the last. Old entries therefore take their room twice.
  The ledger's rings [grow to hold them](bugs/upgrade-drops-audit-entries.md).

## Three gaps closed with it

- **Expiries.** The sequencer has an outbox of its own. Each expiry is listed as a `DELETE` by the caller `expiry`, so the filter that finds who deleted a database finds it too.
- **Names of 64 hexadecimal digits.** They were hidden because a generated secret looks the same. The edge now compares them with the fleet's secrets.
  Showing them only in calls that succeed was set aside: a refused delete is just what an operator looks for. Logs still hide them all.
- **Replayed deletes.** The sequencer's answer says whether an earlier call made the delete. A replayed create is not marked.
