# An identity for each history

**Problem.** Members that start on older disks elect leaders in the same terms again, so a term and an index stop naming one entry.
The uploader had to guess whether its archive was its own. It compared positions, then the bytes of the last three segments, then the times of commits in each
database's history, and it waited 6 s for the sequencer. Each step came from a tester's find, and the last still let a set-back fleet replace the backup of a ledger shard,
of a data shard that had given up that history, or of a catalog that had been trimmed.

## What was built

| Part | Design |
|---|---|
| A shard | The entry that opens a term has a random id. Applying it stores one key, for good. The id at an index is that of the last opening up to it. |
| The catalog | An epoch's opening already had a random id. It is no longer trimmed, and the map indexes it by its sequence number. |
| The archive | Each segment and manifest has the id of its last entry's term. Names and the format's number stay as they were. |
| The rule | The archive is ours if we have reached the index of its last object, and had the same id there. An earlier era does not count. Otherwise the leader notes a fork and writes nothing. |

`ArchiveEnd` is the one place of that rule. The uploaders of shards and of the catalog use it, and so do hosts that upload the catalog's last entries.
It replaced `Overlap`, `LastCommits`, `CommitWitness`, the 6 s wait and the hold on the catalog's trimming.

Terms from before 0.4.0 have the id 0 on both sides, so the same rule judges an old archive by its position. No migration is needed.

## Wrong guesses

- **The keys first had a tag that sorts before all others.** An election then changed the first chunk of the state, and a snapshot that was resumed sent that chunk again. An existing test saw it. They now sort last.
- **The keys were thought to be invisible to the rest of the code.** But a shard counted as unused only if its state was empty, so abandoned shards were never dropped. The simulator found that.
- **Keeping every opening looked like one line.** At an upgrade, the central store may have trimmed an old opening that a node still has. The store's scrub would report it as lost for ever. So only openings that say that they are permanent stay. This is reasoning.
- **The 6 s wait was thought to be needless.** A shard that was idle in the lost history rightly finds that its archive is its own. If its log has been cut, it takes a snapshot at once, and that holds catalog entries of the new history. `FeedCheck` sees only segments.
  So before a snapshot, a shard now asks a routing replica whether the catalog's archive is the fleet's. A snapshot therefore waits while no replica in reach is as far as that archive. The log goes on meanwhile.
- **The end of the chain is not the end of the archive.** Segments beyond a gap, or with no snapshot yet, could have been joined to a set-back fleet's own. The last object decides, whether or not a restore reaches it.

## Set aside, by reasoning

| Option | Why |
|---|---|
| Litestream's generations | Nothing is overwritten, but the wrong history counts as the latest. |
| The epoch's id in every catalog entry | It saves one call, and costs ten bytes in each copy of every database's entry. |
| The id in objects' names | It saves one read for each election, but old and new names would need two parsers. |
| Storing the ids of a replayed log in a shard's restore | A restore begins a new era, and no id of an earlier era is ever asked for. The snapshot's ids come along as ordinary keys. |

## Limits

- A leader that is restored with its memory, with its followers, goes on in its term and keeps its id.
- A fleet that was set back, and passed its archive's end in the same terms while still on 0.3.0, is not seen after the upgrade.
- An override or a shard's restore ends the stop, on purpose. The backup then follows the new era.
- The keys are never deleted. Each election costs a shard about 30 bytes, and each epoch costs the catalog one entry.
