# A provider's withdrawn last key went on signing users in

- **Promise:** A withdrawn key stops working within 10 minutes
- **State:** fixed
- **Test:** `KeyFetcherTest.aSetWithNoKeyToUseIsAnAnswer`, and "tries each key" in `e2e/src/end-users/sign-in.ts`
- **Cost:** none

Two outside tests found it. The provider answered with an empty set, and the edge kept the old key for an hour.

**Cause.** `KeySet.parse` threw for a set with no usable key, which passed for an outage.

**Fix.** Only a mint demands a usable key. A fetched set may be empty, and its JWTs then get 401.

The same tests found that a JWT with no `kid` was tried only with the first key. It is now tried with the first eight that fit its algorithm, which bounds what a stranger's JWT can cost.
