# `RANDOM ROWID` gives ids that can be guessed

- **Promise:** what the option means in libSQL
- **State:** fixed, by a refusal
- **Test:** `ForeignSyntaxTest.whatIsNoneOfThemChangesNothing`, `OtherExportersTest.aTableWithRandomRowidsIsRefused`
- **Cost:** SQL that has the option must drop it, and a libSQL file with it must come as a dump

**Found by** the review of the known bugs.

**Cause.** The option was accepted and dropped, so an app that took its ids for secrets got 1, 2 and 3.

**Fix.** A statement, a dump or a file that asks for it is refused, and the error gives the remedy. [Six ways to make the ids random](../turso-functions.md#why-random-rowid-counts-up) had failed.

The first fix also refused `CREATE TABLE IF NOT EXISTS` for a table that exists, which a tester showed to break an app's start after the upgrade. That now does nothing, as before.

**Left.** A table that 0.4.0 made has no trace of the option, so it cannot be found, and goes on counting up.
