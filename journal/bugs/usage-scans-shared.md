# One account's calls for usage got other accounts 429

- **Promise:** D9
- **State:** fixed
- **Test:** BillingTest.oneAccountsScansRefuseNoOthers
- **Cost:** An account's scans of one shard run one after another. Not measured.

A review of the code found it. There is no script.

**Cause.** A shard allowed eight scans at a time, whoever had asked.

**Fix.** `ScanTurns` gives each account a queue of eight, and lets the queues take turns.

Each test named above was seen to fail with the fix switched off.
