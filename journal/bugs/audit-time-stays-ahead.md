# The audit list kept a clock's jump after the clock was right again

- **Promise:** S26, S29
- **State:** fixed
- **Test:** `AuditTest.aClockThatIsPutRightDatesLaterCallsRightly`
- **Cost:** none

An independent tester of the core found it. An edge's clock was 6 h ahead for one call, and its later calls were all dated 6 h ahead.

**Cause.** To keep its entries in order, an edge never dated one before the last.

**Fix.** It follows its clock again once that is over a second behind.
