# A database with its own `request_millis` fails all statements after an upgrade

- **Promise:** O19, O16
- **State:** fixed
- **Test:** `EditionUpgradeTest.aDatabaseWithAShortLimitOfItsOwnOpensThoughTheWorkDoesNotFit`, `onlyAPatternThatMayMatchOtherwiseIsInDoubt`
- **Cost:** none

**Found by** the tester of the operator's tools.

**How it showed.** With a limit of 200 ms and a large index on a regular expression, every request after the finalize failed "while rebuilding the indexes".

**Cause.** The work is left for later once it has had a tenth of a request's time. That was a tenth of the fleet's limit, which such a request never has.

**Fix.** It is a tenth of the database's own limit, and the backlog measures in the same way. Also, an index is no longer in doubt if its patterns are literals that both editions read alike.

**Left.** An index that does not fit in the database's limit is refused until its owner raises the limit and runs `REINDEX`.
