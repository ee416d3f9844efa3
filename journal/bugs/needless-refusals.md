# Four fixes refuse more than they need to

- **Promise:** With nothing broken, every call is served
- **State:** open
- **Test:** none
- **Cost:** none

Independent testers of the fixes found these. Release 0.4.0 has none of them. Each fix stays, since the bug that it mends is worse. No further fix was tried.

| Seen | Cause |
|---|---|
| A branch from a past time gets 400 while the sequencer and one follower share a wrong clock. | `OutsideClocks` takes one witness for enough, and that may be the shard's own outvoted member. |
| `@tursodatabase/serverless` cannot run `INSERT … VALUES (NULL), (last_insert_rowid())` on a new stream. | `LastRowid` takes each call before `RETURNING` to come before the first insert. |
| With a backup store that takes 300 ms for each request, 9 of 16 overlapping deletes got 504. | A delete waits 1.4 s for an upload of several requests. |
| A `VALUES` of 5,000 computed rows and a blob of 2 MB was refused as too big, in one run. | Probably the bound on calls in a row counts across those rows. |
