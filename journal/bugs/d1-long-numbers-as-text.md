# A long number that D1 had stored as text is not found after an import

- **Promise:** queries stay as they are
- **State:** a difference that the manual now lists
- **Test:** "finds a long number" in `e2e/src/d1/binding.ts`
- **Cost:** none

**Found by** a tester of clients. `WHERE k = ?` missed a time in microseconds in a `TEXT` column.

**Cause.** D1 binds a number as a real, and its SQLite spells that with 15 digits. Ours keeps all digits. The binding does not know a parameter's column, and an import cannot bring back digits that D1 has dropped.
Spelling 15 digits on the binding's connections would cut new values, and miss the rows that it has stored since 0.6.0. So only the app can choose, and the manual gives the expression.
