# A new leader lets deletes double a blocked database again

- **Promise:** B15
- **State:** open
- **Test:** `DeleteAllowanceTest.norUnderANewLeader`, expected to fail
- **Cost:** none

A review of the promises found it in the manual. In the test, a blocked database's deletes fill a stored column until one gets `BLOCKED`. After the leader's crash, the same delete succeeds and takes 200 kB more.

**Cause.** Only the leader's memory has [the ceiling](clients3-delete-grows-past-limit.md), so the next leader computes it from the larger size. By the code a move does the same, and a tenant can bring one about by sending its queries from another region.

**No fix was built.** The ceiling would have to go into the commit's entry and the database's record, which changes two formats. Giving no allowance after a failover needs no format, but would refuse the deletes that get an account under its limit.
The growth is counted in `storage_bytes`, and no data is lost.
