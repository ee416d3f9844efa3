# libSQL's refused COMMIT and ROLLBACK left its transaction open, and later writes were lost

- **Promise:** acknowledged writes survive
- **State:** fixed
- **Test:** "refused before they run" in `e2e/src/api/failed-commits.ts`
- **Cost:** Any refusal but a 404 now ends a transaction of libSQL's.

**Found by** a tester of the fix for [refused commits](refused-commit-waits-for-rollback.md). Under a short `block_reads` or suspension, both statements got 403. Twenty later writes then succeeded, and none was kept.

**Cause.** The edge refused within a 200 only a request that ends by asking for the autocommit state. libSQL's `COMMIT` ends with a `close`, and its `describe` asks nothing. It keeps its baton after an HTTP error.

**Fix.** The edge knows that client by its header. Every refusal inside its transaction now loses that transaction, also one that comes before the body is read, and also if the baton is in the URL. Its `ROLLBACK` then succeeds at the edge.
