# Embedded replicas

## The problem

`@libsql/client` with `syncUrl` failed at its first request. Its protocol assumes a server with one real WAL: the client says a generation and a count of frames, with no checksum and no id of the database.
It never downloads the file again, and visits every generation. We have no WAL, we trim history, and overrides and reused names give old numbers new meanings.
Turso's newer engine sends back any string that it was given, and was easy.

## What a frame number means

We read the client's source, and reasoned through these. Only the last was built.

| Design | Why not |
|---|---|
| Count the pages that each commit writes, as a real WAL would | Every database pays for the count. A replica a day behind replays a day of commits. An override uses the numbers again. |
| The generation is the version | The client would make a request, a checkpoint and an fsync for each commit that it missed. |
| One shared chain of steps for each database | After a reused name, a client from generation G is sent on to G + 1, where another client of the old database may rest. It would be taken for up to date. Only refusing all old replicas is safe. |
| A chain for each replica, in the leader's memory | It is safe, but each failover costs every replica a whole download, just when the fleet is weakest. |
| A chain for each replica, in the shard's state | Chosen. `info` gives a random generation, which names the replica. A sync that brings something costs one small log entry. |

Its weakness is copied files: two copies share a name. A place keeps its first meaning while it is remembered, and a step from an unknown place skips 256 frames, so copies that run side by side stay right.
A copy that has been forgotten can still come back to a count that the other has just been given. [A script](../e2e/known/copied-replica-files.mjs) shows that with the real client, after a name is used again.
We had taken it for a rare coincidence, but above 1,000 pages every whole download ends at the start of a generation, so two copies meet there easily.
It is a [limit](../docs/reference/guarantees.md#limits-of-the-promises). These remedies were only reasoned about:

| Remedy | Why not |
|---|---|
| Refuse a replica at an unknown place | Every app whose files were never copied would have to delete them after a reused name or a restore from a backup. |
| Remember how far each replica has ever come, and give new meanings only to places beyond that | The mark is lost with the database, with a restored shard, and in a full slot. It would help only where three or more copies have pushed each other's steps out. |
| Pad each step until its count is a checksum of the content | Each bit of the checksum doubles the padding, at 4 KiB a frame. |
| Tie a place to the token | Copies share their token, and a new token would cost a whole download. |

## Traps

- **Ending a generation within a transaction makes the client panic**, and we cannot tell that a forgotten place is within one. The client takes more frames than it asked for, so each answer is a whole transaction.
- **The client stores frames first, and notes its count afterward.** If it dies between the two, it compares what it is sent with what it has, and fails for good on a difference. So a step is repeated exactly.
- **`sync()` ends only when the server has nothing more**, which under steady writes is never. Our first idea was to say "no more" to a request that comes soon after a step. But that cannot be told from a new sync after the app's own write.
  A request from *within* a transaction can, so the third step in a row ends with an uncommitted frame.
- **A restore can give another schema the same cookie**, and an open connection then reads columns by the old one. Each content now gets its own cookie, at the price of parsing the schema after each sync.
