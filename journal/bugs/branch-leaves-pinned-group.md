# A pinned database's branch left its region

- **Promise:** A pinned group's databases stay at its site.
- **State:** fixed
- **Test:** "a branch that names no group" in `e2e/src/api/branches.ts`, and "comes back in its pinned group" in `e2e/src/backup.test.ts`
- **Cost:** The token of the group `default` no longer opens such a branch. The pinned group's token does.

A tester who built an app found it. A branch that named no group joined `default`, so it followed its users to any region, with all of its source's rows.

**Cause.** The edge filled in `default` before it knew anything about the source.

**Fix.** The source's leader names its group along with the snapshot. The sequencer, which alone is sure whether that group is pinned, puts the branch there if it is.
A branch of a source whose group is not pinned still joins `default`, so that existing programs keep their tokens.

| Other ways in which rows reach a new place | Finding |
|---|---|
| Templates | They had the same bug, and sooner: the sixteenth branch copied the source to the shards of the edge's site. They now go by the source's group. |
| `flotilla db create --from` | It sends no group unless one is named, so the server's fix covers it. |
| `flotilla backup restore` | It had the same bug. It now reads the old database's group from the backup, and asks for `--group` if that pinned group is gone. |
| A restore in place from another database | The caller names the target, and so its place, just as one who names a group does. The API page says so. |
| An export, and then an import | The file leaves the fleet, and knows of no group. |
