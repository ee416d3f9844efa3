# A move under steady writes sent a libSQL replica the whole database

- **Promise:** a sync sends only the changed pages, also across a failover and a move
- **State:** fixed
- **Test:** `SyncPlansTest.aMoveInTheMiddleOfASyncCostsNoWholeDownload`
- **Cost:** a move takes two steps along for each replica, while they fit

**Found by** an independent test of replicas. With one row being updated, 30 moves caused 7 downloads of all 4 MB.

**Cause.** There were two. Only the leader's memory knew the place after an uncommitted frame. And a move dropped a place once a step from it had been logged, though the replica might never have received that.

**Fix.** A place that is one frame past a known one starts from that one's content. It needs no new record, since such a frame is always page 1, which every step sends. A move also takes the step before each replica's last.
