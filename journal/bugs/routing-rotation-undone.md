# An edge forgot a rotation, and took the rotated token again

- **Promise:** S8
- **State:** fixed
- **Test:** `StaleRoutingTest.aReplicaThatIsOlderThanAGroupDoesNotUndoItsRotation`
- **Cost:** none

**Found by** an independent test of routing.

**How it showed.** An edge refused a rotated token. Its replica then came back, cut off and older than the group, and the token worked again.

**Cause.** `AccountCache` dropped every group that an answer lacked, however old the answer, and a missing group counts as never rotated. An earlier group of the same name replaced a later one likewise.

**Fix.** A group comes with its entry's sequence number, and a view with its log's. The edge drops a group only for a view that is at least as late, and keeps the later of two groups of one name.
