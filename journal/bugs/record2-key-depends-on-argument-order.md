# A keyed write was applied twice if its repeat was spelled otherwise

- **Promise:** D24, D6
- **State:** fixed
- **Test:** `FingerprintsTest`; `DeduplicatorTest.aRepeatIsKnownByItsFormerKeyAndWithoutItsClose`
- **Cost:** a second hash and look-up for each keyed request; not measured

Found by an independent check of clients' records. The repeat had its named arguments in another order, or spelled out `want_rows`.

**Cause.** The receipt was stored under a hash of the request's bytes.

**Fix.** The hash leaves out that order, `want_rows` and a `close`. A repeat that differs in its `close` gets 409, since the first answer does not fit it. Hosts also look under the old hash, where 923f892 stored its receipts.

The script failed on 923f892 and passes with the fix. The tests use new calls, so they were not run without the fix.
