# A token for tables learns hidden keys from constraints

- **Promise:** such a token reads only its tables
- **State:** a limit
- **Test:** `e2e/known/constraint-hints-at-hidden-key.mjs`, expected to fail
- **Cost:** none

**Found by** a reading of the manual. An insert that refers to a hidden table succeeds only if that table has the key.

**Cause.** That is what the constraint means. These ways were set aside by reasoning, and none was built.

| Way | Why not |
|---|---|
| Hide the error's text | Success alone tells as much. |
| Skip the check, or report success for a refused row | One breaks the owner's data, and the other loses a confirmed write. |
| Refuse each such write | Release 0.4.0 documents them, and adding a message for a hidden user is what these tokens are for. |

**Why no fix exists.** Take two databases that differ only in whether the hidden table has the key. The manual promises that the insert succeeds in the first, and the constraint forbids its row in the second.
An answer that hides the difference must confirm a write that is not stored, or refuse one that is promised. The rows above are those cases. The same holds for a unique value.
