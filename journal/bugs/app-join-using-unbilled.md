# A join with USING was billed no reads

- **Promise:** U5
- **State:** fixed
- **Test:** UnreportedReadsTest
- **Cost:** About 25 µs when such a statement is compiled.

A review of the code found it.

**Cause.** We trusted SQLite's authorizer to report every table that a statement reads. It omits joins by name, and on Arm also whole-table copies.
Such a statement could also run a virtual table on the loop.

**Fix.** `UnreportedReads` takes the missing reads from the compiled program. [The design](../what-a-statement-opens.md) has the options and figures.
