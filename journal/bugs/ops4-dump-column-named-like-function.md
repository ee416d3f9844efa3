# A dump cannot be imported if a failing virtual column is named like a type or function

- **Promise:** P22, P24
- **State:** open
- **Test:** `e2e/known/ops4-dump-column-named-like-function.mjs`, expected to fail
- **Cost:** none

An independent test of this round's fixes found it, too late in the session for a fix to be tested. It is what is left of [that fix](ops3-dump-virtual-column.md). The export as a file imports.

**Cause.** `TableText.mentions` takes any word of an earlier generated column for a reference. A virtual column that is too big to compute also fails the dump itself.
