# A token for tables learns hidden keys from constraints

- **Promise:** such a token reads only its tables
- **State:** open
- **Test:** `e2e/known/constraint-hints-at-hidden-key.mjs`, expected to fail
- **Cost:** none

**Found by** a reading of the manual. An insert that refers to a hidden table succeeds only if that table has the key.

**Cause.** That is what the constraint means. These ways were set aside by reasoning, and none was built.

| Way | Why not |
|---|---|
| Hide the error's text | Success alone tells as much. |
| Skip the check, or report success for a refused row | One breaks the owner's data, and the other loses a confirmed write. |
| Refuse each such write | Release 0.4.0 documents them, and adding a message for a hidden user is what these tokens are for. |
