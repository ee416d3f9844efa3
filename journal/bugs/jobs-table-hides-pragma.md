# A table named as a pragma turned off a job's check

- **Promise:** foreign keys are checked before a migration commits
- **State:** fixed
- **Test:** `JobsTest.aTableThatIsNamedAsAPragmaTurnsNoCheckOff`
- **Cost:** none

**Found by** the tester of jobs. A table `pragma_foreign_key_check` let orphans in.

**Cause.** A database's own table takes the place of a pragma's function. The check of `user_version` had the same mistake.

**Fix.** Both are called in the schema `temp`, and with parentheses, which no table takes.
