# An export broke off when its database changed leader or moved

- **Promise:** P23, C29, F21, U26
- **State:** fixed
- **Test:** `HeldHistoryTest.anExportOutlasts`, `theHistoryOfAnExportWhoseEdgeIsSilentGoesInTheEnd`
- **Cost:** an export of over 512 KiB makes a call every 5 s, and two small log entries. After a failover or a move during an export, that database keeps all its history for a minute. A new call, two new commands and a field of the volume.

**Found by** an independent test of disks.

**How it showed.** With 5 s of history and a slow client, the download was reset after 6 MB of 40.

**Cause.** The pin was only in one leader's memory, and only the export's next read set it again. The new leader's sweep came first.

**Fix.** The edge holds a lease (`SnapshotLease`), renews it on a timer and ends it with the download. The log has one bit, that the database has some lease, and a move carries it in the volume.
A leader that finds the bit keeps the history for a minute, in which the edges renew (`Leases`). That minute blocks no writes.

**Considered and dropped.** Raising no floor early in every term: it suspends the bounds in bytes for all databases after each failover. Logging each lease: a record would grow with the number of downloads.

**What is left.** The lease begins with the first read, so a leader that is lost in the round trip after the snapshot can still take a history of a few seconds with it. The client sees the failure.
