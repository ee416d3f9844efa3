# A rotated group token could still fill a database by upload

- **Promise:** S8
- **State:** fixed
- **Test:** `LongTransfersTest.noPartPassesAfterAGroupsRotation`, `norAfterItsTokensExpiry`
- **Cost:** an upload fails if its token expires before its last part

Found by an independent test of the edge. An upload was begun, its group was rotated, and content that was sent 10 s later was committed.

**Cause.** A transfer pins its database's route, and the edge took "has a route" for "is a database token". The pinned access had also lost the token, and so its expiry.

**Fix.** Every call to an object checks the expiry, and the group if the grant has one. The script failed on 923f892 and passes with the fix. The tests use a new call, so they could not be run without the fix.
