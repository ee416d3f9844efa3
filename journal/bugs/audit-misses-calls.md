# The audit list could lack a confirmed call

- **Promise:** the audit list has every management call but a `GET`
- **State:** fixed, but for a limit
- **Test:** `AuditTest.aSavedCallOutlastsAPowerCut`, `AuditTest.theListShowsThatACutOffEdgesCallsAreMissing`
- **Cost:** a management call that succeeds waits for a sync of its edge's disk, for at most 100 ms. A page of the list costs a call to every edge and control node, and waits up to 2 s for a silent one.

**Found by** a review of the manual, which admitted it.

**Cause.** An edge wrote its entries every 100 ms, and answered without waiting.

**Fix.** A success is answered once its entry is on the edge's disk.

**What is left.** A crash still loses the entry of a call that had not succeeded yet, or whose sync took over 100 ms. Waiting longer would break the deadline of changes.

**A second fix.** The list gave no sign of the entries that wait at a cut-off edge. From level 5, a reader first asks every edge and control node to send what it has (`Backlogs`), and names those that do not in `unreported`.
