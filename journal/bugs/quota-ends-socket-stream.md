# A write that a quota refused ended its WebSocket's stream

- **Promise:** a stream with temporary tables or settings goes on outside a transaction
- **State:** fixed
- **Test:** "outlasts a write that a quota refuses" in `e2e/src/api/sockets.ts`
- **Cost:** none

**Found by** an independent tester. After `QUOTA_EXCEEDED`, the stream's next read failed, and its temporary tables were gone.

**Cause.** A host fails such a call whole, so that HTTP gets its 429. A WebSocket's stream ends with any call that fails.

**Fix.** For a WebSocket only the statement fails, with the same code. In a transaction the stream still ends.
