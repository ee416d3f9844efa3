# `@libsql/hrana-client` doubled the last rowid of a protobuf cursor

- **Promise:** P1
- **State:** fixed
- **Test:** "@libsql/hrana-client's cursor" in `e2e/src/api/sockets.ts`
- **Cost:** a protobuf cursor over HTTP gives no client a last rowid, and a WebSocket that offers both encodings speaks JSON

**Found by** an independent test of clients.

**Cause.** The specification's `StepEndEntry` has a `sint64`, which that client reads as a `uint64`. Its requests follow the specification, so nothing tells it from a client that reads rightly.

**A wrong verdict.** We first called this unfixable, since any other encoding would mislead the other clients. But the field is optional, and no rowid is better than a wrong one.

**Fix.** Over a WebSocket that client also offers JSON, which the edge now prefers, and the id is right. A client that offers only protobuf is another one, and still gets the field. Over HTTP the client has no such choice, so protobuf cursors leave the field out.
