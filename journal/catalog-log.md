# The catalog as one compacted log

## The problem

The central store can come back older or empty and must then be refilled from the sites, with its
idempotency keys. A replica that is far behind needs a snapshot. A create or a delete may cost only
one row. Each of these could have had its own format and its own copying code.

## Options

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| A table for each kind of record, and a feed table | Two rows a change, and three codecs for a refill. |
| A log, and snapshots of the map | A snapshot must stay open for minutes, and the store needs one too. |
| A delete overwrites its create's row | The feed gets gaps that a slow shard cannot cross. |
| One log, from which a create and its delete leave together | Chosen. Catching up, copying and refilling are one read. |

Three details follow from it.

- A reader that crosses a gap could keep a create and never see its delete. So it goes on only where
  its source has the same horizon, or has no gap ahead.
- Trimming can remove a shard's last entry, which the next one must name. Checkpoints list them.
- The store fences with one conditional `INSERT`. A transaction would cost three operations, and a
  paused sequencer would hold its lock.

## Figures

`bench turnover` holds 6,000 creates and 6,000 deletes a second at 12 million databases;
[The first release's figures](first-release-figures.md#the-catalog) have the run.

## Wrong guesses

- We thought that reading "the next 200 entries" was cheap. The pass that expires keys starts a day
  behind, so it stepped over every key that trimming had removed, several times a second. That was
  over nine tenths of the loop's profile samples, on the sequencer and on a site's node, and filling
  fell from 6,500 creates a second to 2,100 (on a machine whose other load rose too). A step now spans 200 sequence numbers. Lists have the same
  hazard and moved off the loop.
- The first placer gave a founding up at any failure. The fleet simulator showed the Raft groups that
  this left on the hosts for ever. A founding is now published first and repeated.
- Repairs were first to be proposed by the host. But "make this missing object" can cross with a
  delete and revive the database, and one bad replica would be its only witness. They became entries.

## Three limits that followed from it

| Limit | Set aside, by reasoning | Chosen |
|---|---|---|
| One checkpoint listed every shard. | Never trimming a shard's last entry, which keeps its create too. | One entry for each 1,000 shard numbers, written when it has changed. |
| A shard with no leader held all trimming back. | Letting sweeps skip its entries. Two logs with one horizon must have the same gaps, so each hold, and its end, would have to be an entry that a copy meets only after the entries that it holds. | Repeating its deletes at the log's end. Trimming stays as it was, and the repeat keeps the name taken. |
| A copy began again whenever its source had trimmed on. | Holding the source's trimming for longer, which does not help once that source is gone. | Pruning: the source lists what it still has, and the reader drops the rest. A replica that has been away for hours gains the same way. |

A copy from the central store that was cut short was found never to finish, since the next takeover refused a log that was not whole.
