# A restore kept an organization's delete, and recovered none of its databases

- **State:** fixed
- **Test:** `LateDeletesTest.organizationsDeleteCountsForItsDatabasesHoweverLateTheyGo`

The tester of backups found it. A database was copied to another organization, its own was deleted with `force`, and the fleet was lost. The copy was empty, and the new fleet went on to delete the source.

The 200 waits only for the entry that closes the account, and `LateDeletes` looked only for the deletes of databases. That entry now counts for every database of the account, whether it has gone since or not. A group can be deleted only when it is empty, so it needs no such rule.
