# One account's large reads on a slow link gave other accounts 504

- **Promise:** S15, D7, D9
- **State:** fixed
- **Test:** `NettyNetworkTest.anAccountsAnswersNeitherHoldUpNorCrowdOutAnothers`
- **Cost:** a connection may have 64 MiB more waiting

Found by an independent test of the edge. Beside 40 clients that read 8 MB each, a third of another account's one-row reads and inserts got 504.

**Cause.** Once 256 MiB of answers waited for a connection, every further one was dropped, whoever it was for. Requests had the same rule at 64 MiB.

**Fix.** Past either bound there is 64 MiB more room for small messages, for accounts with at most 1 MiB waiting, and for the nodes' own messages if it is accounts that have
filled the connection (`FrameWriter.hasRoom`).

The script failed before the fix, and holds with it.
