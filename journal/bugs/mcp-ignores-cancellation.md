# A restore that was cancelled through `flotilla mcp` replaced later writes

- **Promise:** A restore that you gave up on never replaces a later write
- **State:** fixed
- **Test:** `e2e/src/api/mcp-transport.ts`
- **Cost:** Each call opens its own connection.

The outside test of the builders' features found it. The same test, and that of outside protocols, found that the server went deaf after a bad line, a long message or many calls at once, and that a `write` from before a handshake ran after it.

**Cause.** All came from the SDK's transport and session for standard input. They have no cancellation, stop reading at the first error, and hold early requests back.

**Fix.** The SDK still has the schemas, the validation and the dispatch, through its stateless server. `McpTransport` and `McpLines` read and write the lines. Each call has its own connections, and a cancellation closes them before the next line is read, so the edge's rule for clients that hang up applies.

**Left.** A cancelled `migrate` goes on once its job has begun. It replaces no write, and the manual says so.
