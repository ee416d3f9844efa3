# `backup verify` reported faults in a sound backup while old objects expired

- **Promise:** O29
- **State:** fixed
- **Test:** `VerifierTest.whatExpiresMeanwhileIsNoFault`
- **Cost:** one more look-up for each log

An independent test of backups found it: 3 of 10 runs failed with a retention of 60 s. The runbook's answer to a fault gives up a log's history, so a false alarm could cost a sound one.

**Cause.** It listed the objects once, and took each that had gone for a fault.

**Fix.** If the oldest snapshot has gone by the end, the log is judged again from the one that is now oldest. Objects that were sound are not read twice, so the passes end even if each meets an expiry.
The test lets the objects expire before each call to the store in turn.
