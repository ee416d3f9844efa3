# The audit list missed calls that were answered late

- **Promise:** The audit list has every management call but a `GET`, even one that was refused
- **State:** fixed
- **Test:** `DeadlineTest.theAuditListHasItUnderTheIdThatItsCallerGot`, `e2e/src/late-changes.test.ts`
- **Cost:** none

An independent tester found it. Only the title of that report was kept, and the code showed two ways.

**Cause.** The connection's loop answered in two cases without the auditor. At the deadline it gave a request id of its own, which no entry had. And a call whose client could not be reached never came to the auditor.

**Fix.** A change gets its id as it arrives. It always goes on to the node's loop, which refuses it there if it has been refused or answered already. An entry's status is the real outcome, also where the caller got 504.
