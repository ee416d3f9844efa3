# With backups on, a database cannot be deleted while it is branched all the time

- **Promise:** D9
- **State:** open
- **Test:** `RevocationsTest.aStreamOfBranchesDoesNotBarTheDelete`, expected to fail
- **Cost:** none

The tester of the last fixes found it, with a folder backup and no fault. At 5 branches a second the delete got 200. At 20 it got 503 eight times of nine, and at 66 twelve times of twelve. Nothing is lost, and the delete succeeds once the branching stops. Release 0.4.0 deletes at once.

**Cause.** Since e664a5e2, `YoungBranches.backUp` waits until the backup has every branch, even those made meanwhile. Nothing holds new branches off, so if they come faster than an upload takes, it refuses after 1.2 s.

**Why it is open.** Without that wait, a restore can keep the delete and lose a branch, which is worse.

**Left to try.** A new branch could wait while its source's delete does. This was weighed from the code, and not built. With the store away, repeated deletes would then starve the branches, so their wait needs a bound. The hold must also last until the delete is decided, and a held branch then finds its source gone. There was no time to test all that.
