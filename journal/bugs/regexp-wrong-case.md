# `REGEXP` confuses `Y` with `[Yy]`

- **Promise:** V7, V9
- **State:** fixed at level 5
- **Test:** `RegularExpressionsTest.matches`, `randomPatternsFindWhatTheJdkFinds`, `EditionUpgradeTest`
- **Cost:** indexes on regular expressions are checked or rebuilt once; alternatives no longer share their start

**Found by** the tester of the SQL dialect.

**How it showed.** `'yes' REGEXP '^(Y|[Yy]es)$'` was 0, so `DELETE … WHERE answer NOT REGEXP …` deleted a good row.

**Cause.** RE2/J turns `[Yy]`, and `Y|y` too, into a `Y` with a flag. When it takes the common start out of two alternatives, it compares them without that flag.

**Fix.** Each alternative after the first [starts with an empty group](../regular-expressions.md), and RE2/J then merges nothing.
