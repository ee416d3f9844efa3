# Calls of one stored operation stalled the whole edge

- **Promise:** Accounts take equal turns
- **State:** fixed
- **Test:** `WorkBeforeAdmissionTest`, `SocketWeightsTest.storedSqlThatRequestsNameCountsAsLargeRequests`
- **Cost:** A batch or a management body of over 8 KiB takes two more tasks of its loop

The tester of limits had 400 clients call an operation that names a claim 3,000 times. Another organization got no answer in 40 s.

**Cause.** The edge built up to 16 MiB on its loop for each call, and asked for room afterward.

**Fix.** A call's size is reckoned from each value and its number of uses. The batch is built once the budget and the limit on large messages have let it in, in the tenant's turn or off the loop. The neighbour's slowest call then took 311 ms.

We read the other entrances for the same mistake.

| Entrance | Now |
|---|---|
| Reading an operation's row and descriptions, which a malformed one causes for each call | Held, and parsed in turn or off the loop |
| A socket's request that names stored SQL | Counts as a large request |
| A hello with a token of megabytes | Refused unread, past 12 KiB |
| A management call's body, with its lists of tables or keys | Read in the account's turn, past 8 KiB |
| A query's body of up to 64 KiB, and a token of up to 12 KiB | Unchanged. The work is in proportion to what was sent, and the baton that decides admission is in the body. |
