# Some fixes refuse more than they need to

- **Promise:** With nothing broken, every call is served
- **State:** fixed
- **Test:** `LimitsTest.norIsOneOfComputedRows`, `butOneWhoseRowsAllWorkOnOneLongArgumentIs`
- **Cost:** none

**Found by** an independent tester of the [bound on calls in a row](statement-outlives-deadline.md). A `VALUES` of 5,000 computed rows and a blob of 2 MB was refused as too big. No release has this.

**Cause.** We guessed that the bound missed the ends of rows. But of twelve kinds of row, only two were refused, such as `(1 + 1) * 2 - 3`. SQLite computes the constant parts of all rows in one stretch.

**Fix.** Operators in that stretch weigh nothing, since each operand is used once. That does not hold for a parameter with a name or a number, or for a comparison, so those still count.
