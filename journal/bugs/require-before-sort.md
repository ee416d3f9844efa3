# `require` refused a call for a row that its statement did not give

- **Promise:** It is checked for each row that its statement gives
- **State:** fixed
- **Test:** `RequireTest`
- **Cost:** A failed `require` reads its program once.

The outside test of the builders' features found it, with `ORDER BY … LIMIT 1` and no index.

**Cause.** SQLite computes a row's columns before it sorts and cuts.

| Option | Verdict |
|---|---|
| Refuse such steps by their text | On paper. It would break every step that works today through an index. |
| Return a marker, and fail when a row with it is given | On paper. A marker that another expression swallows would let a call pass. |
| Rewrite the step around a materialized subquery | On paper. An alias or a compound could filter the failing row out, and this function guards access. |
| When it fails, look at the program | Chosen. If the row could still have been left out, the error says how to write the step. |

The first try ignored an error while it read the program. On a real node that let the old answer through, since a statement on the loop may not be compiled there, and must go to a worker. The unit test had passed.

A tester of the fix then lost a sound step's message to a sorted subquery in a later column. Only a table that was opened before the call counts now.
