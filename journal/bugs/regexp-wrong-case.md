# `REGEXP` confuses `Y` with `[Yy]`

- **Promise:** V7, V9
- **State:** fixed at level 5
- **Test:** `RegularExpressionsTest.matches`, `randomPatternsFindWhatTheJdkFinds`, `EditionUpgradeTest`
- **Cost:** indexes on regular expressions are checked or rebuilt once

**Found by** the tester of the SQL dialect.

**How it showed.** `'yes' REGEXP '^(Y|[Yy]es)$'` was 0, so `DELETE … WHERE answer NOT REGEXP …` deleted a good row.

**Cause.** RE2/J turns `[Yy]`, and `Y|y` too, into a `Y` with a flag. When it takes the common start out of two alternatives, it compares them without that flag.

**Fix.** An empty group [keeps RE2/J from making such a class](regexp-alternatives-time-out.md).
