# A restore in place had a long script run again with too little time

- **Promise:** C22, D9
- **State:** fixed
- **Test:** `RestoreTest.aScriptThatIsSentAgainWithTooLittleTimeChangesNothing`
- **Cost:** a request that was held up for over 2 s keeps the write lock during the reads that follow its writes

An independent test of [the wait of queries for a restore](record-restore-refuses-queries.md) found it. A script that fits its time limit got `SQLITE_INTERRUPT`, with 8 of 10 statements applied on top of the restored content.

**Cause.** The edge sends a request again under its first deadline, and one that runs out of time keeps what it has committed.

**Fix.** A request that arrives with less than its whole running time keeps its commits private. If it runs out of time they are thrown away, and it gets 503. That also covers a failover, and a long wait at any gate.
A script that has committed 16 MiB must publish that to go on, and from then on runs out of time like any other.

**Set aside.** 503 for every long script that a restore stops would refuse those that still fit, and do nothing for one that has [waited for the restore](large-restore-refuses-queries.md).

**Runs.** The script sizes its work by the core's speed. Without the fix it held in two runs on shared cores, where its work was over too soon; the test fails each time. With the fix it got 503, and nothing was applied.
