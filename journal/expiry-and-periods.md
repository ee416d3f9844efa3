# Expiry, and usage by period

Both add a wall clock to something that must not be wrong. The options were reasoned about, not measured.

## Who finds an expired branch

| Option | Verdict |
|---|---|
| Its shard, with a timer | Only a catalog entry may destroy data, so it would have to ask the sequencer anyway. |
| An index by due time in the catalog's map | The map holds the last entry under each of its subjects. A changed expiry would leave a stale entry under the old time. |
| A queue in the sequencer's memory | Each takeover would have to read every expiring database first. |
| An index by name of those that have an expiry, walked round | Chosen. It holds no state, and a pass over a million takes at least 100 s. |

A delete by the wall clock alone would let one clock's jump destroy every preview, so the catalog's clock must agree. **A first version
missed** that this clock is stored only in entries: on a quiet fleet each new sequencer went back to the last one, and daily restarts
would have put an expiry off for ever. A checkpoint now notes the clock each minute while anything is due to expire.

## Which hour a write belongs to

| Option | Verdict |
|---|---|
| The hour of its commit | Each total would carry a list of hours, and a bill could change after it was sent, when a partition heals. |
| The running sum at the end of each hour | Two reads answer any period, but after a clock's jump ahead all later usage would stay in that hour. |
| The change in each hour, by the time at which the ledger counts it | Chosen. A period is one scan of at most 10,000 keys. |

## Periods for a database, and the top databases

| Option | Verdict |
|---|---|
| Hosts report by database, and the ledger keeps the hours | The ledger would store a record for each active database five times a second: about one more replicated put for each write of a fleet of small databases. |
| Each shard stores a database's change in each hour | A month of 80,000 busy databases is 58 million records to read. |
| Each shard stores a database's usage so far, at its first change in an hour | Chosen. A commit pays one comparison, a database one put for each hour in which it is used, and any period is two seeks. |

A running sum cannot survive a clock's jump ahead, so the hour is a command in the shard's log, which two members' clocks must agree on.
**The first plan** took the hour from each commit's time. Deletes, moves and reads have none, and following a clock back would have meant
erasing hours. The price of the agreed clock is that it follows a true jump slowly: after a laptop's sleep, the hours lag until a restart.

A shard can rank only the databases that have never moved. It sends the others whole, and the edge adds up their parts.
**A first version** gave a stay that had moved away no size. The simulator lost a database in one seed of 250, between the freeze and the
moment that the ledger heard of the target. Now each stay keeps its last sizes, and the edge takes those of the latest that it hears of.
