# A shell argument that starts with a comment was taken for an option

- **Promise:** P30
- **State:** fixed
- **Test:** `e2e/src/api/cli.ts`, "takes SQL that starts with a comment, and fails if it cannot print"
- **Cost:** none

An independent test saw it once. The command now takes an unknown option for its SQL if it has more than one line. Taking every one would have run a mistyped option as a comment, with exit 0.
