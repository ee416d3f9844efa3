# An API token of a drill, or of a restore's lost seconds, could not be revoked

- **Promise:** S9, C10, O33
- **State:** fixed
- **Test:** RestoreTest.restoredCatalogGivesOutNoNumberOfTheLostSecondsAgain, FleetFileTest.restoredFleetAcceptsTheOldKeyAndSignsWithItsOwn
- **Cost:** see the main entry

An independent test of the operator's tools showed that such a token had full power, and was in no list. The cause and the fix are those of
[backup-fleet-rotation](backup-fleet-rotation.md): a drill signs with its own key, and a restore skips serials. The tester saw the script fail, and it holds with the fix.

A drill or a restore that 923f892 made is not mended. Retiring the signing key ends its tokens.
