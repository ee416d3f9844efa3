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
- We took the tail to be safe to show, because "a route is a hint, and the object is the judge". Accounts and groups have no
  object. An edge never forgets a rotation that it has seen, so one that was shown and then lost refused good tokens until
  the edge restarted. No fault run found this; reading did, and a scenario then showed it.

## A fence that comes late

A replica with an empty disk fences its peers once it has caught up, which can be 15 s after the fault. That ended the sequencer's
term with calls open, and four got 504 in `bin/soak --seed 64 --layout pairs`.

| Option | Outcome |
|---|---|
| Recover without a new epoch | Unsafe: the replica has forgotten its promises. |
| The edge gives every create a key, and repeats it | A row more for each create, to mend a rare case. |
| Control holds the calls across its terms | Their decisions rest on a tail that the new term may drop. |
| The replica warns the sequencer, which answers its open calls and then begins the next epoch by itself | Chosen (ea1e468). In the scenario it is away for 204 ms, with syncs of 20 ms, and edges look for one for 1.2 s. |

The others were only reasoned about. The first version dropped a warning that came between two terms, so two replicas that
restarted 160 to 220 ms apart still left about 40 calls in doubt. A review found that. Then seed 64 failed again, with six calls: the replica had copied for 11 s,
and warned the sequencer that its first survey had named, which had since been replaced. It now surveys once more.

## Accounts in the tail

| Option | Outcome |
|---|---|
| Show only published accounts | A rotation that was acknowledged just before the centre died would stay hidden until it came back. |
| Show the tail once a write quorum is seen to hold it, in the epoch that wrote it | Built (032a046), and broken by a review within the hour. Any later fence without a new sequencer made the proof impossible, so the account got 503 for the whole outage. And nobody sought the proof until asked, so the first caller got a view of any age. |
| Show only published accounts, and acknowledge once W sites know of the publication | Chosen. It is the second round trip that we had refused for creates, but these changes are rare. It is also less code, and nodes' records already worked this way. |

That was not the end. The checker had learned to list groups and tokens under faults, and in 2 of 12 soaks it saw a deleted one come back. The delete had got 504,
because the sequencer died while it announced it. One replica knew that it was published and showed it, and the next round's quorum did not know.

| Option | Outcome |
|---|---|
| Let only acknowledged changes bind, and loosen the judge | No. Checking the list is just what an operator does after a 504. |
| Refuse while the account has an entry in the tail | Reasoned only: 503 for the whole of an outage again. |
| The reader finishes the announcement before it answers, as in a quorum register's write-back | Chosen. It costs one more survey for each change and replica. |
