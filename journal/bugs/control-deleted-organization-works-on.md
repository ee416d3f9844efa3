# A deleted organization's tokens worked for a second, at the edge that had deleted it

- **Promise:** Q10, S9
- **State:** fixed
- **Test:** `e2e/src/quotas.test.ts`
- **Cost:** One look-up in a small map for each query. Not timed.

An independent tester of the control plane found it. For 0.9 s after the delete's 200, the same edge minted tokens and confirmed writes.

**Cause.** The edge took no note of the delete's answer, and waited for the news from the routing replicas and the ledger.

**Fix.** It notes the revoked API tokens, and that the account is deleted. Queries check the latter, since a database's token passes no other check of its account at the edge.
