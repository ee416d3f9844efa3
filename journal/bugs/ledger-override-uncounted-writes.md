# After the override of a data shard, later writes were not counted

- **Promise:** B11, B12, B15, U1, U2, U12
- **State:** fixed
- **Test:** OverrideTest.writesBeforeAndAfterAnOverrideAreEachCountedOnce
- **Cost:** Once in each new era, a data shard has every ledger shard scan its totals. Not measured.

An independent test of the ledger found it: 20 inserts of 1 MB passed a limit of 0.5 MB, and `writes` did not rise.

**Cause.** A total's version was its log index, and an override uses indexes again. The ledger took new totals for old ones.

**Fix.** Totals compare by era first. In a new era the leader asks each ledger shard for the totals that it has from this shard, logs them (`Recount`), and only then reports,
under an era above any that it was shown. A shard that 923f892 overrode has no era stored, so it does the same at its first start and its totals mend.
That upgrade was not run. The script failed on 923f892 and holds after the fix.

The era of a founding was the clock in minutes, so two within a minute shared one. It is now in steps of 2 s.

Each test named above was seen to fail with the fix switched off.
