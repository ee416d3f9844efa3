# A host whose disk hung left the status clean while nothing was written

- **Promise:** O10, O9
- **State:** fixed
- **Test:** `HungDiskTest`
- **Cost:** One sync every 5 s on each node

An independent test of the core found it in the round's first session. Heartbeats need no disk, and nothing else tried it, so the operator was told that any one node could stop.
`DiskProbe` now syncs every 5 s, and the status names a node whose sync is a period overdue. Such a host still keeps its vote, and is not replaced by itself.
