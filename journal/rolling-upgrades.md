# Upgrades that roll

**Problem.** Both upgrades so far stopped the whole fleet. The handshake demanded equal versions, and a new release marked its folder at its first start, so
no node could go back. The hard part is not the mixed fleet, which only has to keep to the old formats. It is the moment of the change: no byte of a new
format may reach a folder that an old release would still open.

## How a node learns that it may use a new format

| Option | Verdict |
|---|---|
| Each shard logs the level, and a node marks its folder when it applies that entry | A follower stores entries, and snapshots, before it applies them. It could crash in between and go back. Edges and routing replicas have no shard to tell them. |
| Two phases: every node first promises never to go back, and then the level is raised | A node whose disk is replaced forgets its promise. A finalize that fails halfway leaves some nodes unable to go back, which needs a third step to undo. |
| Any node raises the level, and it spreads by gossip | A node could raise it, crash before it tells anyone, and return after the operator has taken the others back. |
| One catalog entry decides, and every connection carries the level ahead of its data | Chosen. A node marks its folder before it reads the next frame, so moves, snapshots and empty disks need no rules of their own. |

Only the last was built. It adds one comparison to each received frame, and no message while the level stands.

It leaves one race: a node may answer the sequencer's poll, be killed, and come back as the old release. That node is shut out until it is upgraded again, and has
no data of the new level. A node that has had SIGTERM can live for another 70 s, so it now says that it is stopping, and the finalize is refused.

Two first thoughts were wrong:

- A node that meets a higher level was to exit. Then one stray node could stop a whole fleet. It now only refuses that connection, and says why.
- A node was to take any higher level that it hears of. But an empty folder starts at its release's oldest level, so one new machine that had skipped a release would have finalized the fleet.
  A level now spreads only if it is above its sender's oldest.

## SQLite

| Option | Verdict |
|---|---|
| Switch libraries in a running node | Not built. Connections of both libraries would share each database's memo of its schema, and an open stream of the old one could write to an index that the new one has rebuilt. |
| Choose the library at the start | An empty folder does not know the level yet, so each replaced node would run the old SQLite in a finalized fleet. |
| Choose it at the node's first SQL | Chosen. A release with a new SQLite needs one more round of restarts after the finalize, under the [rules for mixed versions](sqlite-versions.md). In that round a database can get 503. |

## The proof

The second build is this source with a few edits, compiled into a copy of the server's jar. It logs a new command each second, stores each shard's cursor in four bytes
instead of eight, and has SQLite 3.54 where the first build has 3.49.1. The product has no code for the test.

In the first run, on four cores of a busy machine, five nodes were restarted 15 times under the checker. Its judges found nothing. None of its transactions' 22,275 requests was lost, or got
429 or a 5xx. Refused connections at a stopped edge are not among those. Two transactions that had been open for 5 and 8 s got `STREAM_EXPIRED` during a restart. About 40 management calls got 503 or 504. The likely causes are that the
test restarts a host and a control node at once, and that the cold JVMs were short of processor time.

Reading later found one real cause. The advice let the sequencer restart as soon as the other control node answered, though that node might still refuse the handover.
It now waits until the other can take over, which `UpgradeTest` checks. How many of the 40 calls this explains is not known.
Before that fix, an independent test restarted nodes 27 times under creates, deletes and moves. One call failed: a create got 504 from an edge that had just started, whose `/ready` the test had not waited for.

With one gate taken away at a time:

| Used before the finalize | What happened |
|---|---|
| The new command | Both old hosts stopped with "a command from a newer release", soon after the first host was upgraded. |
| The shorter cursor | The way forward passed. The first host that went back could not open its shards. |
| The newer SQLite | The way forward passed. After the way back, the databases that it had written got 503. |
