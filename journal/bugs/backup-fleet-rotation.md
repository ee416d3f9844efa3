# A restored fleet gave out token generations and serials again

- **Promise:** S7, S8, O33
- **State:** fixed
- **Test:** RestoreTest.restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain, FleetFileTest.restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn, UploaderTest.anEntryThatIsAwaitedLeavesWithTheNextStep, "a fleet that is lost" in `e2e/src/backup.test.ts`, `RevocationsTest`
- **Cost:** one more signing key for each restore; a repeated create gives a token of the new key. With a backup, a revocation takes up to 250 ms and one put longer

An independent test of backups lost a rotation with its fleet. In the restored fleet the next rotation gave out the same generation, so it left a
group token alive and made a database token valid. A design review found the same in API tokens' serials: one from the lost seconds worked, unlisted.

A generation now also rises with the catalog's sequence, which a restore skips ahead. The restore skips each account's serials too, so those
of the lost seconds count as revoked.

A jump alone would have made a drill worse: its group tokens would be above every generation of production, and outlive all rotations there.
So a restored fleet signs with a key of its own. Taking the generation from the wall clock was rejected, since clocks may be a day wrong.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.

## Revocations of the lost seconds

A restore revived tokens that were revoked or rotated after the backup's end, which was up to 4 s before in a healthy fleet.

**Fix.** The sequencer answers a rotation or a revocation once the catalog's backup has it, and has it uploaded at once. The change takes effect meanwhile, as before.
It waits until the call is 1.4 s old at most, or [until a new try fails](ops7-revocation-after-blip.md).

**What that left.** The fleet is lost while its store is absent, or slower than that. Nothing that survives then knows of the revocation, so a restore cannot tell that run from one without it.
Only two ways remain, and each breaks a promise that matters more. Voiding every token at a restore breaks O33. Answering 504 while the store is down would fail every revocation for the
length of a bucket's outage, and leave tenants unable to tell whether a leaked token is dead.

**The second fix.** That last argument was wrong: the 504 can say that the change is in force. A call now gets it whenever the backup lacks the change.
A repeated revocation finds no token, and a 404 would pass for a confirmation, so that waits for the backup too. Its 504 has other words, because one who mistypes a name must not read that anything is in force.
Once the backup has caught up, the repeat gets 404, as after any other 504 that was applied. Answering 200 would need a list of revoked names.

**Its cost.** With a store that always needs over 1.4 s, every rotation gets 504, since each repeat is a new change.
