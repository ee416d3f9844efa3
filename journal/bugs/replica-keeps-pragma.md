# A libSQL replica keeps PRAGMA FOREIGN_KEYS=OFF to itself

- **Promise:** P1
- **State:** open; only the client can mend it
- **Test:** `e2e/known/replica-keeps-pragma.mjs`, expected to fail
- **Cost:** none

**Found by** a tester of clients. After that `PRAGMA` in capitals, or in a script with `PRAGMA journal_mode`, the next `REPLACE` deleted the children.

**Cause.** The client's parser knows the name only in lower case, and runs locally what it does not know. The next request is the same as that of an app that wants the cascade.
We tried it again with [the read-only file](clients7-replica-keeps-write-local.md). It still passes, since that `PRAGMA` writes nothing.
