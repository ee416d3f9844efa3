# A suspended organization deleted its databases at a node that had just started

- **Promise:** Q9
- **State:** fixed
- **Test:** `SuspensionsTest.aSuspendedTenantChangesNothing`
- **Cost:** A restore in place or a job's change first asks the ledger, if its edge has had no word from it for 1.5 s.

An independent tester of the control plane found it. A node was down while six organizations were suspended. As it started, all six deletes that were being sent to it got 200.

**Cause.** Only the edge checked, by what it had last heard from the ledger.

**Fix.** Each order says whether its caller is the tenant, and the sequencer refuses it by the account's entry in its own log. That covers databases, settings, rotations, groups and API tokens.
Restores in place and jobs do not pass the sequencer, so for them an edge whose news is old asks the ledger, as it did for creates.
