# Large answers that waited for links ended the host

- **Promise:** A node stays within its memory
- **State:** fixed
- **Test:** `WaitingAnswersTest.allOfANodesConnectionsShareOneBound`
- **Cost:** A database whose answers are stuck on one link has less room on the others

The tester of limits had 2,000 clients read 2 MB each over links of 200 Mbit/s. The host ended in 7 to 39 s.

**Cause.** Each connection could queue 256 MiB, and since 0.6.0 each client loop has a connection of its own to each peer.

**Fix.** All of a node's connections draw on one pool, by database, until a message has gone. A database's answers also take turns with its siblings', which had waited behind its whole backlog.
