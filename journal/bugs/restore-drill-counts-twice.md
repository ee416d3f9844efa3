# A drill counted writes twice if the old fleet deleted the organization meanwhile

- **Promise:** O33
- **State:** fixed
- **Test:** RestoreTest.usageStaysOfAnAccountThatMayHaveBeenDeletedPastTheCatalog
- **Cost:** none

An independent test of backups and restores found it. **Cause.** The load passed over the deletes that the restored catalog lacked, but applied the command that then forgot the account's usage. The ledger's counts were added again as lost ones.

**Fix.** A fleet's restore applies no such command. A restored shard reports all its totals, and the ledger tells it again to forget each account that is really deleted.

**Set aside.** Passing over only those that follow a kept database would miss a shard on which the account had only deleted databases.
