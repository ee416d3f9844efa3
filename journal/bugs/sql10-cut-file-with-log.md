# `db import` took a file that was cut short, if a log lay beside it

- **Promise:** P19, P21
- **State:** fixed
- **Test:** `e2e/src/import-live.test.ts`, "and so it is with a journal beside it", and the case after it
- **Cost:** a read of each frame's header in the WAL

An independent test of imports cut 1,000 bytes off a file in journal mode `persist`. The import exited with 0, and a value ended in zeros.

**Cause.** With a log, SQLite's backup makes the copy, and it pads a short page. Only a file with no log was copied byte for byte.

**Fix.** Under the read transaction, each page must be whole in the file, or be in its WAL.

**A try that failed.** The first fix demanded only a whole number of pages. An independent test of it cut off exactly one page beside a WAL, and got zeros again.
