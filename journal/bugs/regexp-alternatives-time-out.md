# A regular expression with many alternatives timed out

- **Promise:** a program for 0.4.0 keeps working
- **State:** fixed
- **Test:** `PatternReaderTest`, `RegularExpressionsTest.listsWithCommonStartsFindWhatTheJdkFinds`
- **Cost:** none

**Found by** an independent tester. No release has it.

**Cause.** The fix of [a wrong case](regexp-wrong-case.md) began each alternative with an empty group. So none shared its start, and a search tried each at every character.

**Fix.** The empty group now ends an alternative, and only one whose last character could make a harmful class. Equal sets share a placeholder.

| In 190,000 characters, best of four on a busy machine | Before | After |
|---|---|---|
| 100 codes with one start | 502 ms | under 1 ms |
| The same, ignoring case | 580 ms | 7 ms |
| 256 single characters | 1,416 ms | 6 ms |

Of 300,000 random patterns, 608 gave another result than before. Each repeats nothing, as `a|(?s)+` does, and is now an error.
Single letters that ignore case still make no class, since each is a placeholder.
