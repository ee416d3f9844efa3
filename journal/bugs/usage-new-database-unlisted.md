# The usage by database left out a new database

- **Promise:** U9, U10
- **State:** fixed
- **Test:** OverrideTest.usageByDatabaseHasOneThatTheLedgerHasNotHeardOf, and the simulator's audit
- **Cost:** Each such call has a routing replica make a round and scan the account's names, and gets 503 if too few sites answer. Not measured.

The simulator had shown it (known bug 2.9), and eb21704 had changed the audit instead of the product (6.2). There is no script.

**Cause.** The edge asked only the shards that the ledger had heard from.

**Fix.** It also asks those that routing names for the account's databases. eb21704 is reverted.

Holding a create's answer until the ledger has heard was set aside: creates would then depend on the ledger.

Each test named above was seen to fail with the fix switched off.
