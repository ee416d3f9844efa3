# A host whose disk hung left the status clean while nothing was written

- **Promise:** O10, O9
- **State:** fixed
- **Test:** `HungDiskTest`
- **Cost:** One sync every 5 s on each node

An independent test of the core found it in the round's first session. Heartbeats need no disk, and nothing else tried it, so the operator was told that any one node could stop.
`DiskProbe` now syncs periodically, and the status names a node whose sync is overdue. A [later fix](core5-hung-follower-keeps-vote.md) made such a host count as absent.
