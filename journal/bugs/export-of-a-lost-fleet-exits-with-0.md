# An export exited with 0 though it could not know that it had the last writes

- **State:** fixed
- **Test:** "comes back on new disks and ports" in `e2e/src/backup.test.ts`

It was left over from [an earlier fix](export-lacks-confirmed-rows.md). With the fleet or the shard down, `backup export` printed a notice, which a script does not see.

It now refuses, unless `--at` or `--accept-older` says to take what there is. `backup restore` takes the same option.
