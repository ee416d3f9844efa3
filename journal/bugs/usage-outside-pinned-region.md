# An organization's usage and jobs may be kept outside its pinned groups' region

- **Promise:** None says otherwise. The manual promises it only with `--region`
- **State:** a limit
- **Test:** `PinsTest.aPinnedGroupTakesItsAccountsLedgerAlong`, expected to fail
- **Cost:** none

A review of the manual found it. What lies elsewhere is counts, jobs' scripts, and databases' names and error codes. A pinned database's rows and error messages stay in its region.

**Cause.** An organization gets its one ledger shard when it is created, before it has any group.

**Two fixes were built and run, and both failed.**

| Try | What happened |
|---|---|
| Refuse a pin outside the ledger shard's region | 8 of 29 tests that pin or place groups failed with that refusal. No organization can then pin groups to two regions, which 0.4.0 allows. One with no `--region` is refused by the chance of its shard, and cannot change that. |
| Give the account a ledger shard of the pin's region | The catalog changed, and nothing else did. After 80 writes before the pin and 10 after, the old shard had counted 90. The new one showed 0 writes and no jobs. |

The second fails because every API token and every database's record names the ledger shard. A true move needs a hand-over of hours and jobs between two logs, and forwarding for tokens that never expire. That is a feature, and it was not built.

**No move can cover every case.** An organization with groups in two regions has one storage limit and one quota, so some node must hold counts from both, and it is outside one of them.
