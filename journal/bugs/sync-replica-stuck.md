# A libSQL replica could not write again after a lost answer, or once its name was used again

- **Promise:** a fault suspends availability only while it lasts and 10 s more; after a reused name, the app need do nothing
- **State:** fixed
- **Test:** "a libSQL replica's writes" in `e2e/src/sync.test.ts`
- **Cost:** see [the migration's](sync-migrate-deletes-children.md)

**Found by** an independent test of replicas. After one broken connection, every write got 400 `STREAM_EXPIRED` until the app opened its replica again.

**Cause.** libSQL's Rust client keeps its baton after any HTTP error, and an HTTP error was all that a dead baton ever got.

**Fix.** The edge answers that client's dead baton with status 200. Outside a transaction, a `describe`, with which each statement begins, simply runs on a new stream. Any other request fails and gets no baton.
Giving no baton inside a transaction would let its later statements commit one by one. So there it gets the baton of a lost transaction, under which only a `ROLLBACK` can be described and run.
