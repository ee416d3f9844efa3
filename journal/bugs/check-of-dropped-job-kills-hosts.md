# The check of a dropped job killed every host of its ledger shard

- **Promise:** B7, D9
- **State:** fixed
- **Test:** `JobLossTest.aCheckThatOutlivesItsJobLeavesTheNextOfThatIdAlone`
- **Cost:** none

The tester of the operator's tools found it. A keyed migration was being checked after a restore, was dropped by a later job, and was repeated under its key. Two of three hosts died, and again at every start.

**Cause.** Since [ids follow from keys](keyed-job-after-lost-ledger.md), an id can name two jobs in turn. The old check logged its finding for the new job, and applying that entry threw. Reading showed that the driver of a dropped job could likewise settle the new job's targets.

**Fix.** A check and a driver belong to one *making* of the job, and stop once that is gone. An entry that does not fit its job changes nothing, as `JobChanges` had meant.
