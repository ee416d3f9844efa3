# The shell changed a byte of its argument that was not UTF-8

- **Promise:** P30
- **State:** fixed
- **Test:** `e2e/src/api/cli.ts`, the shell's refusals
- **Cost:** an argument that means U+FFFD is refused too; standard input takes it

An independent test of clients found it. A Latin-1 `é` was stored as U+FFFD, with no error.

**Cause.** The JVM decodes arguments so, before the program sees them. An argument with that character is now refused, as such bytes are on standard input.
