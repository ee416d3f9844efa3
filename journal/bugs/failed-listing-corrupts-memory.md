# Reading the program of a cached statement could corrupt SQLite's memory, and crash a host

- **Promise:** No tenant can stop a node
- **State:** fixed
- **Test:** `AllocatorTest.aListingAfterARunShowsTheSameProgram`, `AllocatorTest.aListingThatFailsToCompileLeavesTheStatementAsItWas`
- **Cost:** Listing a statement that has run has its connection's statements compiled again. That takes a failed `require` with a `LIMIT`, a stale index, a migration, or a repeated vector search under a token for tables.

A tester of this round's fixes saw a crash in `free` under failing `require` calls, and then made another at will with one `SELECT` of nine blobs.
Release 0.6.0 has both flaws, but lists a cached statement only rarely. The [new look at a failed `require`](require-before-sort.md) brought them into plain use.

**Cause 1.** A listing keeps its list of triggers' programs in register 9, if that holds a blob. A reset leaves a blob there that needs no freeing, such as a literal, so the listing followed the tenant's bytes as pointers.

**Cause 2.** `sqlite3_stmt_explain` compiles a program of under ten registers again, since a listing needs that many. If that fails, as it may on the loop, SQLite before 3.55 still leaves the listing on. `forEachInstruction` then threw before its `finally`, and the next run wrote past its registers.

**Fix.** `forEachInstruction` has a statement that has run compiled again, and turns the listing off whatever happens. So the fix covers all of its callers.

**What went wrong.** The first fix had only the second cause, and was pushed with a test that failed: its authorizer said "ignore" where it meant "deny". The first test of the other cause passed without the fix, since reading the blobs as text made SQLite copy them, and a reset does free a copy.
