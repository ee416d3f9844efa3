# Commands exited with 0 when their output could not be written

- **Promise:** P28
- **State:** fixed
- **Test:** `e2e/src/api/cli.ts`, "takes SQL that starts with a comment, and fails if it cannot print"
- **Cost:** none

An independent test of the edge sent output to a full disk. `System.out` keeps its failures to itself, and `Main` now asks it. The script failed on 923f892 and holds now.
