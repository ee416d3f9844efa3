# `\pL` misses the letters that are newer than 2010

- **Promise:** V9
- **State:** fixed at level 5
- **Test:** `RegularExpressionsTest.matches`, `randomPatternsFindWhatTheJdkFinds`
- **Cost:** as for [the wrong case](regexp-wrong-case.md)

**Found by** the tester of the SQL dialect.

**How it showed.** `text_upper('ნინო') REGEXP '^\pL+$'` was 0, and `\p{Sc}` missed `₽`.

**Cause.** RE2/J has the tables of Unicode 6, and the other functions have ICU's.

**Fix.** Every set of characters in a pattern [comes from ICU](../regular-expressions.md).
