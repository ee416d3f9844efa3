# After a region's restore, `backup restore` said that the pinned group was gone

- **Promise:** O30
- **State:** fixed
- **Test:** `e2e/src/region-restore.test.ts`
- **Cost:** none

An independent test of backups and restores found it. **Cause.** The command took any of the group's entries, and compared its site with the live group's. A region's restore pins the group elsewhere.

**Fix.** It takes the latest entry, and knows the group by its id.
