# The upgrade's commit used up the key of a write that never ran

- **Promise:** D6, D7, D24, D25
- **State:** fixed
- **Test:** `CopiesTest.theUpgradeOfAnOlderFileUsesUpNoKey`, `aKeyOutlivesTheUpgradeThatItsRequestBeganWith`
- **Cost:** none

An independent test of the upgrade's fixes sent a keyed `INSERT` as a database's first request after 0.1.0, and killed its leader. The repeat got 409, "has written", and the row was missing.
With no fault, a write that had failed on a foreign key gave that error for good.

**Cause.** The host rebuilds indexes inside the first request, and every commit of a request carried its receipt.

**Fix.** Upkeep that comes before the request's first write takes no key and no receipt, and does not make the request half done. A dropped request still waits for that commit to settle.

**A try that fell short.** Keeping keyed requests off the backlog of indexes left the upgrade itself, and kept indexes stale for a program that keys every request. It is taken out.

**Set aside, by reasoning.** Leaving only the key out of the receipt: the request would still count as having written, so its error would be stored under the key.

The first test failed before the fix. The tester saw the script fail, and it holds now.
