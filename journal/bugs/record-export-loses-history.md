# An export broke off when its client paused, or its leader was killed

- **Promise:** U26, P23
- **State:** fixed
- **Test:** `HeldHistoryTest.anExportOutlasts`
- **Cost:** see [disk-export-failover](disk-export-failover.md)

**Found by** an independent check of clients' records.

**Cause.** A pin lasted a minute from the last read, and a client may stall for two. It was also lost with its leader.

**Fix.** The lease of [disk-export-failover](disk-export-failover.md) is renewed by a timer, whatever the client does.
