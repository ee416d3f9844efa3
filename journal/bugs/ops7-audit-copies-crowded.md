# Denied calls crowded an operator's call out of the audit list's copy

- **Promise:** S26, S27
- **State:** fixed
- **Test:** `AuditTest.callsWaitForTheLedgerInBoundedRoomAndRefusalsPushOutNoOthers`
- **Cost:** An edge reads each entry back from its store once. After the upgrade it copies the entries that it already has.

An independent test of the operator's tools paused the other edges, sent 21,000 calls with a bad token and then an operator's call, and later took that edge's disk. The call was gone.

**Cause.** Entries waited for their copy in one queue of 20,000 in memory, which dropped what came after. A restart dropped it too.

**Fix.** The queue is gone. The sender keeps a stored cursor into each caller's ring, and reads on from there.

The test failed before the fix. The tester saw the script fail, and it holds now.
