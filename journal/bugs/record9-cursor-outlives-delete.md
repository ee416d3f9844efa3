# A WebSocket's cursor gave a deleted database's rows, after its token was renewed

- **Promise:** B10, C3
- **State:** fixed
- **Test:** `SocketTest.norIfItsTokenWasRenewedWhileItRanAndTheNameIsUsedAgain`
- **Cost:** none

An independent record of clients found it. A client renewed its group token while a cursor's batch ran. The database was deleted and its name used again, and a fetch then gave the old rows, in 3 of 3 tries.

**Cause.** A fetch is checked against the database that gave the rows. That was taken from where the socket's token had last been answered, which a new token does not know. The check then went by name.

**Fix.** Each answer comes with its database's route, and the cursor keeps that. The test and the finder's script failed before, and pass after.
