# A push put a dropped column's value into the next column

- **Promise:** a push runs as the rules of a merge say
- **State:** fixed
- **Test:** `PushTest.noValueArrivesUnderTheNameOfAColumnThatADropHasMoved` and `e2e/src/push-merge.test.ts`
- **Cost:** such a push is refused, and holds up the replica's later changes

**Found by** a tester of clients. A replica inserted a row, dropped a column and added it again. We then found that it takes less: `UPDATE t SET a = 'A'` and a drop of `a` arrived as `SET b = 'A'`.

**Cause.** The client notes values by position, and names the positions as it pushes.

**Fix.** `ShiftedColumns` refuses a push that drops a column after it has named that column or a later one. It cannot see a `DROP` that `pushOperationsThreshold` has put into a later request.
