# A pattern that ignores case never ends

- **Promise:** V9, U19
- **State:** fixed
- **Test:** `RegularExpressionsTest.matches`, `noLetterHangsAFleetThatIsNotYetFinalized`
- **Cost:** none

**Found by** the testers of the SQL dialect and of overload.

**How it showed.** `'abc' REGEXP '(?i)^[a-z\x{00a1}-\x{ffff}]+$'` kept a worker and a core for good. After 48 calls, the database answered nothing.

**Cause.** RE2/J walks through a letter's cases until it is back at the first. It takes the steps from a table of Unicode 6 and from the JDK. From U+1C80 to U+1C88, the JDK leads into a cycle that those letters are not part of.

**Fix.** RE2/J [no longer folds case](../regular-expressions.md). The patterns that hung take the new way before the finalize too, since no index can hold a result of theirs.
