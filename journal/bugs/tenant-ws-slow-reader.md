# Small answers piled up on WebSockets, outside their account's share

- **Promise:** S15
- **State:** fixed
- **Test:** `SocketTest.aClientThatTakesNoAnswersHasNoMoreOfItsRequestsRun`; `BudgetTest.smallAnswersThatPileUpOnOneConnectionCountAgainstTheirAccount`
- **Cost:** two updates of a shared map for each message and answer; not measured

Found by an independent test of what one tenant can do to others. 16 sockets each asked for 1,000 answers of 60 KB and did not read. Another tenant's reads failed, and with more cores the node ran out of direct memory.

**Cause.** An answer of up to 64 KiB needed no room, and was counted for no account.

**Fix.** A socket with over 1 MiB untaken sends no further pipeline. Every answer on a socket counts for its account from when it is encoded, and a small one needs room once others wait on the same socket.
Pausing alone would not do, since 1,024 streams can each have a pipeline under way.

A socket that merely keeps stored SQL or cursors is now disconnected in a shortage only if its own account holds over 1 MiB.

The script failed on 923f892 and passes with the fix. The first test fails without it.
