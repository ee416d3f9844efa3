# VACUUM INTO '' was not refused

- **Promise:** S13
- **State:** fixed
- **Test:** `GuardTest.vacuumIntoNoFileIsRefusedToo`
- **Cost:** not measured

An independent test of tenants saw it succeed. It wrote only a temporary file. The authorizer sees the same nameless `ATTACH` as for a plain
`VACUUM`, so the statement's first words are now looked at too. The test failed on 923f892 and passes now. There is no script.
