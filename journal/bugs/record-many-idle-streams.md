# A drain ended streams with stored SQL once the idle ones passed 1 MiB

- **Promise:** D17, D18, C30, F21
- **State:** fixed
- **Test:** `ManyIdleStreamsTest.allStoredSqlFollowsAMove`, `allStoredSqlFollowsAHandOver`
- **Cost:** a move or a hand-over holds requests for one more round trip for each 4 MiB of stored SQL; two new fields in the protocol of moves

Found by an independent check of clients' records. Beside 20,000 plain idle streams, a drain ended 22 of 100 streams with stored SQL.

**Cause.** A database's streams were packed up to 1 MiB, in the order of their hashes, and a shard's up to 8 MiB. The rest were dropped, or [stopped a move](streams-unclosed-streams.md).

**Fix.** Both bounds are gone. The streams with stored SQL travel in parts of 4 MiB, and the host's budget for idle streams bounds their total. A hand-over sends the smallest first.
