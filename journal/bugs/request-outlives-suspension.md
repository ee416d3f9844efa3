# A running request wrote long after its organization's suspension

- **Promise:** Q9
- **State:** fixed
- **Test:** "has its running requests ended" in `e2e/src/quotas.test.ts`
- **Cost:** None

The tester of rights saw it once, and left it as a lead. The lead developer repeated it: a long `INSERT … RETURNING` committed and gave its row 16 s after the suspension was confirmed. The promise is 5 s.

**Cause.** A host asks the edge whether a long request is still wanted. The edge checked the token, but heeded only a 401. A suspension and a deleted organization give 403.

**Fix.** It heeds both.
