# A ledger shard that had missed a group's delete held back the catalog's trimming

- **Promise:** The catalog stays bounded
- **State:** fixed
- **Test:** `TrimmingTest.norDoesALedgerShardThatHasMissedTheDeleteOfAGroup`
- **Cost:** none

An independent tester of the control plane read it from the code.

**Cause.** Before the catalog is trimmed past a stuck shard, `DeliveryMarks` repeats the deletes that the shard has missed. It left out those of groups.

**Fix.** It repeats them too, unless the name has been used again.
