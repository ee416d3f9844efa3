# Changing the fleet while it runs

## The problem

Every node computed the catalog's quorums from its fleet file. With 80 replicas an entry is published on 11 and a 404
needs 70, so two nodes whose files differ by one replica can miss each other: 11 of 81 and 70 of the old 80 need not meet.
A node that restarts with last year's file must not be able to cause that.

## Options

All but the chosen ones were only reasoned about.

| Question | Set aside | Chosen |
|---|---|---|
| Where the nodes are listed | The files, rolled out in stages, which makes safety depend on the operator's order. One entry for the fleet, which at 1,000 nodes exceeds a write to the store. | One entry for each node, laid over the file and kept on each node's disk. |
| How the voters change | One at a time, as our Raft groups do. That works only for majorities: W stays 11 from 80 to 81 replicas. | Jointly. The entry holds the old voters and the new, and both count until it is known to be published, so no second entry is needed. |
| A reader whose voters are out of date | A lease on the voters, which would run out in a central outage. | It takes the best log first, and judges the answers by that. |
| A new replica's empty disk | Fence the peers as after any lost disk, which costs the sequencer its term for each node that is added. Name the disk in the entry that admits it: a deposed sequencer could then vouch for a disk that has forgotten a later promise. | A nomination is published first. A replica that the best log has not nominated cannot have counted. |
| How a node is told to leave | Delete it from the file. A typing error then drains a node, and a new node's file need not name any current voter. | `"drain": true`, and deletion only once it is drained. |
| How edges and hosts hear | A push to 1,000 nodes from the centre, or a poll of their own. | The answer that already brings the places of shards, so a place never names an unknown node. |
| Streams on a leader that moves | Let them expire, as the first version did. Hold all of the shard's queries until it is quiet, as a database's move does: with thousands of databases it never is. | Hold only the requests that use or leave a stream, and pass the idle streams on. |

## Wrong guesses

- We replaced the member of a one-host fleet in one step. Raft refuses to move a shard to a lone member, so the drain
  never ended. The simulator found it in its first 200 seeds.
- We took changes to nodes to be harmless to repeat. An add whose outcome was unknown arrived after the node had been drained and
  removed, and added it again. Requests now carry the file's revision.
- The healer sent shards its wishes with no version, and forgot the newcomer of a change that it had redirected. Neither
  mattered while nodes stayed. With drains, either could leave a vote on a node that is declared safe to stop. Both were found by reading.

## Stopping the sequencer

A planned stop or a drain looked like a crash to the standbys, which waited a second for the sites to miss it. The upgrades below showed the 503s and 504s.
The sequencer now answers its open calls and tells a standby to take over, as it already did for [its own renewal](publishing.md#a-fence-that-comes-late). Nothing else was built.

Reviews found three gaps in the first version (556dfc7), all mended. A stop during a renewal or a takeover handed over to nobody, and 120 to 137 of 640 simulated creates got 503.
A standby that was cut off or far behind agreed all the same. So did one that reached one site of three, which took 2.2 s where 77 ms would do.
What is left is distance: of 600 simulated creates none failed with the sites 80 ms away, one at 150 ms, and 65 at 250 ms.

## Upgrades under systemd

The manual's steps were followed in a Debian 12 container that ran systemd and PostgreSQL: five nodes from the archive, with TLS, each restarted in turn
under `flotilla check` at 100 transactions a second. Each run made about 75,000 operations.

| From; to | Verdict | What it showed |
|---|---|---|
| def9ed3; e2266b8 | Failed: six 401s for a new group token | The new replicas show a rotation only once it is announced, and the old sequencer acknowledged it sooner. No message had changed, only its meaning. Between releases, such a change needs a new version of the protocol, or two steps. |
| e2266b8; 556dfc7 | Passed | Stopping an old sequencer gave 503 for over a second, and six 504s. |
| 556dfc7, restarted | Passed | It now handed over in 0.25 s, but exited while edges were still trying it: one 504. |
| 556dfc7; 5db5ca9 | Passed | |
| 5db5ca9, restarted | Passed | It stays a second longer, and no call got 5xx. |
