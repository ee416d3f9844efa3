# A pull lost unsent changes after the server had dropped a column

- **Promise:** unsent changes survive a pull
- **State:** partly fixed
- **Test:** `KeptColumnsTest` and `e2e/src/push-merge.test.ts`. For what is left, `e2e/known/pull-loses-unsent-change.mjs`, expected to fail
- **Cost:** no column can be dropped or moved while a database accepts pushes

**Found by** a tester of replicas, in an earlier release. After `DROP COLUMN` on the server, a pull of `@tursodatabase/sync` lost an unsent update, or put its value in another column.

**Cause.** The client notes its changes by position, and applies them again on the new schema.

**Fix.** `KeptColumns` refuses a `DROP COLUMN` while the database accepts pushes, and the commit of a rebuild that does not keep the old columns first.

**Left.** In a rebuild of several commits, the `DROP TABLE` has committed before the new table has its name. A restore can change columns too. Another replica's `DROP COLUMN` passes, since that replica could never take it back.

| Option, on paper | Why not |
|---|---|
| Refuse every pull that crosses such a change | It would cover all of those. But a pull does not say whether the replica has unsent changes, so every replica of the database would be stuck, until its app made a new one. |
| Send triggers that fail the replay | They would stay after a pull that succeeds, and a delete that finds no row fires none. |
