# An organization's deletion ended before its shards had deleted its databases

- **Promise:** Q10
- **State:** fixed
- **Test:** `LateOrdersTest.anOrganizationLastsUntilItsShardsHaveItsDeletes`
- **Cost:** The name stays taken while such a shard has no leader.

An independent tester of the control plane read it from the code, and a unit test confirmed it. The last entry frees the name and ends the suspension, while a database could still answer to its old tokens.

**Cause.** A delete counted as done once it was in the log.

**Fix.** The last entry waits until each delete has been committed by its shard.
