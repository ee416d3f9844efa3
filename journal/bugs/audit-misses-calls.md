# The audit list could lack a confirmed call

- **Promise:** the audit list has every management call but a `GET`
- **State:** partly fixed
- **Test:** `AuditTest.aSavedCallOutlastsAPowerCut`; for what is left, `AuditTest.theListShowsThatACutOffEdgesCallsAreMissing`, expected to fail
- **Cost:** a management call that succeeds waits for a sync of its edge's disk, for at most 100 ms

**Found by** a review of the manual, which admitted it.

**Cause.** An edge wrote its entries every 100 ms, and answered without waiting.

**Fix.** A success is answered once its entry is on the edge's disk.

**What is left.** A crash still loses the entry of a call that had not succeeded yet, or whose sync took over 100 ms. Waiting longer would break the deadline of changes.
The list gives no sign of the entries that wait at a cut-off edge. That needs a poll of every edge and a new field in the answer, and was not tried.
