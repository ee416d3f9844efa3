# A paused leader dated its backup too late

- **Promise:** O27, O30
- **State:** fixed
- **Test:** UploaderTest.leaderThatNoMajorityConfirmsUploadsAndClaimsNothing, RestoreTest.segmentThatDeposedLeaderOfTheFirstReleaseDatedTooLateHidesNoWrite
- **Cost:** a wait for one heartbeat before each upload; not measured

An independent test of the operator's tools paused a leader, and `backup export --at` then lacked acknowledged writes, with exit 0.

The deposed leader woke, and stamped what it had gathered with the time of waking. `Chain.until` stopped at that segment. The sequencer's
uploader and snapshots had the same flaw.

The uploader now reads the time and the log's end, and uploads only after a majority has answered a heartbeat (for the catalog, a round)
that left later. Backups that exist already still have such segments, so `until` trusts a segment's time only if the next is of the same term.

The report proposed "the last segment before the time, plus one". That is not enough: the one more can be the deposed leader's.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.
