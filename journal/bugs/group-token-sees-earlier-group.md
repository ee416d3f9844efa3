# A group's API token saw the usage of an earlier group of its name

- **Promise:** a narrow token can neither see nor reach anything else
- **State:** fixed
- **Test:** `BillingTest.aGroupsIdLeavesOutAnEarlierGroupOfItsName` and the test after it. They fail if a query's id is ignored.
- **Cost:** Such a token does not see its own group's databases that were deleted before level 6, and its sums then have `complete: false`. A stay grows by an id, and a fold writes four keys for each group and hour where it wrote two. The default group has no id, and pays nothing.

A tester found it before any release had narrow tokens. The token saw the earlier group's folded counts. If its own group was from 0.5.0 and had been rotated, it also saw the names and usage of the earlier group's deleted databases.

**Cause.** Everything else knows a group by its id, but usage kept only its name. A first fix compared each database's sequence number with that of the group's create. Folded counts have no such number, and a rotation had overwritten that of an old group.

**Fix.** From level 6, a stay and the folded counts keep the group's id, and a token's query asks by it. The sequence numbers are gone from the group, the token and the query.

A stay that ended earlier has no id, so nothing says whose it is, and it is left out. If a move ended it, the database's next stay has the id. So the edge judges a moved database after it has joined the stays.

| Option | Why not |
|---|---|
| Keep the sequence numbers for old stays | Two rules for one question, and the second still fails after a rotation. |
| Refuse the call whenever old usage is under that name | An upgraded group's token could then never ask for its usage since the start. A sum by prefix already has `complete` for this case. |
