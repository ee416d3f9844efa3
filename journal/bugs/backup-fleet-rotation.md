# A restored fleet gave out token generations and serials again

- **Promise:** S7, S8, O33
- **State:** partly fixed
- **Test:** RestoreTest.restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain, FleetFileTest.restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn; for what is left, `e2e/known/backup-fleet-rotation.mjs`, expected to fail
- **Cost:** one more signing key for each restore; a repeated create gives a token of the new key

An independent test of backups lost a rotation with its fleet. In the restored fleet the next rotation gave out the same generation, so it left a
group token alive and made a database token valid. A design review found the same in API tokens' serials: one from the lost seconds worked, unlisted.

A generation now also rises with the catalog's sequence, which a restore skips ahead. The restore skips each account's serials too, so those
of the lost seconds count as revoked.

A jump alone would have made a drill worse: its group tokens would be above every generation of production, and outlive all rotations there.
So a restored fleet signs with a key of its own. Taking the generation from the wall clock was rejected, since clocks may be a day wrong.

The script failed on 923f892 and holds with the fix. The unit tests use calls that came with the fix, so they were not run against the old code.

## Still open: revocations of the lost seconds

A restore revives tokens that were revoked or rotated after the backup's end. Nothing that survives knows of the revocation, so only two fixes exist,
and neither was taken. Voiding every token at a restore breaks the promise that tokens come back. Acknowledging a revocation only once the backup has
it would make revoking impossible while the bucket is down.
