# Streams with a baton passed an account's share of a host

- **Promise:** S15, S16
- **State:** fixed
- **Test:** `WaitingRequestsTest.aStreamWithNoTransactionHasNoMoreRoomThanANewOne`
- **Cost:** a request on an open stream can get 429 when its own account has its share of the host

Found by an independent test of the edge. One account's 4,500 open streams each sent a write that waited, and another account's reads got 429.

**Cause.** Any request with a baton was let in, and overdrew the host's pool until no account had room.

**Fix.** A stream with no transaction has the room of a new one: half of the pool for one account. A transaction has two thirds, and the holder of a write lock three quarters, so the
`COMMIT` that the others wait for gets in and something is always free. Letting every transaction in would not do: a plain `BEGIN` would then be the way round.

The script failed on 923f892 and passes with the fix. The test fails without it.
