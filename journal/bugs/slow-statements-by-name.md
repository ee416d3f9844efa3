# A new database showed the slowest statements of a deleted one

- **Promise:** a name's next owner gets nothing of the earlier one's
- **State:** fixed
- **Test:** `e2e/src/api/periods.ts`, "the slowest statements"
- **Cost:** a database that moves starts its list afresh

**Found by** the tester of jobs. 

**Cause.** A leader kept the statements by name, for a day.

**Fix.** It forgets them when the database leaves its shard.
