# A small cursor kept the large buffer that it was built in

- **Promise:** S15, O26
- **State:** fixed
- **Test:** `SocketTest.aCursorKeepsOnlyItsOwnPartOfAnAnswer`, which measures the heap
- **Cost:** one copy of a cursor that fills under two thirds of its buffer; not measured

Found by an independent test of what one tenant can do to others. 33 open cursors, each holding only `RESPONSE_TOO_LARGE`, killed the node.

**Cause.** A cursor referred to its pipeline's whole array, and was charged for its own part.

**Fix.** It copies its part unless that is most of the array. Small cursors now count for their account too. The script failed on 923f892 and passes with the fix.

A later change kept the future of the result in the cursor, and with it the array. The test caught that, which no pool would have shown.
