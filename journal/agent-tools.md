# A coding agent's tools

`flotilla mcp` gives an agent the loop that narrow tokens and checkpoints were built for: look, branch, try, apply and undo.

| Choice | Why |
|---|---|
| A command on standard input and output, and not `/mcp` on each edge | It needs no level and no new way into an edge. It makes only public calls, so the API token is the one thing that limits it. |
| It refuses to run without an API token | Other commands fall back on a local cluster's admin token, which an agent would then have got by default. |
| `read` mints a read-only token for each call | Clients run a tool that is marked read-only without asking. So the host must enforce that mark, and no guess from the SQL's text. |
| `migrate` is a job of one database | A job turns foreign keys off and checks them before it commits. In an ordinary transaction, the usual rebuild of a table cascades, and empties its children. The cost is that each one counts among the organization's latest jobs. |
| No tool deletes a database or a checkpoint | Neither can be undone. A branch can have an `expiration`. |
| Rows are cut at 40,000 characters, with a count of those left out | A whole table would push everything else out of an agent's context. |

The official Java SDK's release 2.2.0 asks for a release candidate of Reactor 3.9.0, so the build names the final release in its place. Only this command loads it.

The SDK's transport for standard input was later [replaced by our own](bugs/mcp-ignores-cancellation.md).
