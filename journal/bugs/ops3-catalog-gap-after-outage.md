# A central outage just after a snapshot left a gap in the catalog's backup

- **Promise:** O27, O30
- **State:** fixed
- **Test:** RestoreTest.hostBringsTheLogUpToSnapshotThatWasAheadOfIt
- **Cost:** none

An independent test of the operator's tools killed the control nodes just after the catalog's backup had taken a snapshot. The seconds before it could never be exported.

A snapshot is ahead of the log for up to 4 s. The hosts that upload during an outage went on from the snapshot, so nobody uploaded the entries before it.
They now go on from the log's end, as a new sequencer does (`Archive.behind`), unless the routing replica no longer has those entries.
