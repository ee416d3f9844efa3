# Harmless pushes were refused, and held up the later ones

- **Promise:** a program that follows the manual of 0.4.0 keeps working
- **State:** fixed
- **Test:** "upserts the rows that its replica has pulled or pushed" and the two after it in `e2e/src/sync.test.ts`; `PushTest.aTriggerMayTidyAValueThatThePushGives`
- **Cost:** from level 5 on, a pull that brings something writes one entry to the shard's log, and an upsert reads earlier versions. Not measured.

**Found by** testers of [the fix to pushes](sync-push-half-commits.md). An upsert of an existing row with an `INTEGER PRIMARY KEY` was refused. So was an insert under a trigger such as `SET email = lower(NEW.email)`.

**Cause.** The client sends a new row and an upsert in one form, so every taken id was held to be another client's row. And any trigger that read a column which it set was held to be a counter.

**Fix.** The shard logs what each pull has brought. `KnownRows` looks for the row in the oldest version that the pushing replica may have, and a later row is its own if the commit that inserted it also moved its mark.
A row that is the same before and after is never refused. A `NEW` value that the push itself gives is what the replica's trigger saw, so it does not count as doubled.

**What is left.** A push has only the client's count of pulls, and not its revision. If another replica with that count lacks the row, the upsert is refused until the next pull.
