# An interrupted export left its scratch store behind

- **Promise:** A command leaves no copy of a shard
- **State:** fixed
- **Test:** `e2e/src/backup.test.ts`, "leaves no scratch store behind if its export is interrupted"
- **Cost:** none

The tester of backups read it from the code. A Ctrl-C 150 ms after the folder appeared left it there.

**Cause.** The hook that removes the folder was added only once the tables were open. So what stayed had no data yet.

**Fix.** The hook comes first, and waits for the opening.
