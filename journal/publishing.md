# Publishing the catalog at the sites

## The problem

A new database must work everywhere even if the centre dies at its acknowledgement, and a 404 must
never be a guess. At that moment W sites have the entry, and none knows that it is published.

## Options

All but the chosen ones were only reasoned about.

| Question | Set aside | Chosen |
|---|---|---|
| The unpublished tail | Acknowledge after a second round trip, which doubles the wait | Look-ups see the tail, and a round takes the best one by Raft's rule. Shards get only published entries. |
| What a quorum counts | Sites, with one stream each. If only one of a site's two replicas has an entry, a 404 needs five replicas of six. | Replicas. Three sites then survive the loss of one. In a [large fleet](large-fleets.md) most are fed by a peer. |
| Unique epochs | The store's counter, which an empty store restarts | A strict promise from a majority of the replicas |
| Finding a dead sequencer | A lease in the store, polled by every standby | The replicas say whom they have heard from. |
| A replica with an old disk | Read the peers' logs | Fence the peers too, which costs the sequencer its term. Otherwise an acknowledgement from before the loss still counts. |
| The placer's view of health | Summaries from the sites | A roll call of hosts every 2 s, and the answers to deliveries. It sees what the sequencer needs, but knows no shard's bytes. |

## Wrong guesses

- We took a shard's cursor as proof that an entry was committed. A paused sequencer woke, saw cursors
  that its successor had moved, and acknowledged its own entries of the same numbers, which were never
  stored. 1,000 seeds of this package's random test had missed it; the fleet simulator found it. A
  cursor past the published entries now ends the term.
- Passing tests said less than we thought. Of eight planted bugs, four were caught by no test that
  was about them: a recovering replica that counts at once, a recovery that fences nobody, a 404
  without confirming leadership, and a tail kept after its term. One scenario had passed only because a
  healed link delivered the entry late. Each of the four now fails a scenario of its own.
