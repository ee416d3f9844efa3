# `db import` took a file that was cut short, if a log lay beside it

- **Promise:** P19, P21
- **State:** fixed
- **Test:** `e2e/src/import-live.test.ts`, "and so it is with a journal beside it"
- **Cost:** a file in WAL mode whose machine crashed within a checkpoint's last page is refused too, until a program has opened and closed it

An independent test of imports cut 1,000 bytes off a file in journal mode `persist`. The import exited with 0, and a value ended in zeros.

**Cause.** With a log, SQLite's backup makes the copy, and it pads a short page. Only a file with no log was copied byte for byte.

**Fix.** Under the read transaction, the file's length must be a whole number of pages.
