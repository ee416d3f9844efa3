# A listing of a program that failed to compile corrupted SQLite's memory, and crashed a host

- **Promise:** No tenant can stop a node
- **State:** fixed
- **Test:** `AllocatorTest.aListingThatFailsToCompileLeavesTheStatementAsItWas`
- **Cost:** none

A tester of this round's fixes saw one crash in `free`, under a workload of failing `require` calls and edits.

**Cause.** `sqlite3_stmt_explain` compiles a program of under ten registers again, since a listing needs that many. If that fails, it still leaves the listing on. `forEachInstruction` then threw before its `finally`, and the cached statement's next run wrote past its registers.
Release 0.6.0 has the flaw too, where it takes a limit that strikes at that moment. The [new look at a failed `require`](require-before-sort.md) made it likely, since a statement on the loop may be refused a compilation.

**Fix.** The listing is turned off whatever happens. A failed `require` now also reads its program only if its text can leave rows out.
