# An edge forgot its own rotation, and the rotated group token wrote again

- **Promise:** S8
- **State:** fixed
- **Test:** `StaleRoutingTest.aReplicaThatIsOlderThanAnAccountDoesNotUndoTheRotationOfItsDefaultGroup`
- **Cost:** none

An independent tester of the control plane found it. The edge could reach only a routing replica that had been cut off before the organization was made.

**Cause.** That replica's answer lists no group, and the edge dropped each unlisted group that was no newer than the answer. A rotation's answer bore the number of the group's earlier entry, which is 0 for the default group.

**Fix.** A rotation's answer bears its own entry's number, and an answer that predates the account changes nothing that the edge knows.
