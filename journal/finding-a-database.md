# Finding a database by name at the edge

**Problem.** A 404 must never be a guess, no query may wait on the central region, and a flood of bad
names must not multiply. All options here were reasoned about, and the chosen rules are held by
`LocatorTest` and the simulator. None was timed against another.

**When absence is proved.** An edge says 404 only when a full round has listed the candidates and each
one's object has denied the name. The denials come at different instants, and one can mean "not yet"
rather than "no more", which looked unsafe at first. It is safe because a name passes on only after its
last holder's delete is committed. If A is gone by one instant and B not yet there at another, the gap
between them overlaps the request, whichever was asked first. So the newest candidate is tried first.

| Option | Why not |
|---|---|
| Cache absence for a short time | A create through another edge would be invisible for that time. |
| Let a miss join a look-up that is already out | Its round may have started before the create was acknowledged. Requests share only calls that have not been sent; a cap on calls in flight makes the batches grow under load. |
| Say 404 when every shard's leader denies the name | The edge may not know every shard, and that is likeliest just when routing is cut off. |
| Cache whatever routing answers | A candidate can be a create that is never published. Only routes that an object or the sequencer has confirmed are cached, so a cached route's `UNAVAILABLE` needs no second question. |

**Rotating a group's tokens.** A database's generation lives in its object, so its rotation is immediate.
A group's would have to reach every shard that holds one of its databases, and one leaderless shard would
block the rotation. Edges check it instead, against a copy that is at most 4 s old. When no routing
replica can answer, the last copy stands, or none: refusing would stop queries that the promises say must go
on. The price is that a partition delays a group's rotation.

**A wrong guess.** The first resend rule trusted a read-only second attempt. See [exactly-once](exactly-once.md).
