# nginx sent a DELETE twice, and the second deleted a newer database

- **Promise:** A database is there until a delete is sent
- **State:** fixed
- **Test:** "passes a change on only if no edge has got it" in `e2e/src/proxies.test.ts`
- **Cost:** A `DELETE` or a `PUT` gets 502 if its edge fails under it.

The outside test of the operator's tools found it. An edge hung before it answered a delete, the name was used again, and nginx repeated the delete at another edge.

**Cause.** nginx takes `DELETE` and `PUT` for idempotent, and no setting of `proxy_next_upstream` changes that.

**Fix.** Those two methods go to a location that never repeats. If no byte of the request was sent, an error page passes it on once, so a stopped edge still fails no call.
One rule for all methods was weighed. It fails for large bodies, which are not buffered and so cannot be sent from a second location.

**Elsewhere.** HAProxy repeats only a failed connect, and the test now shows that for each method. The chart's Service forwards connections, and repeats nothing. The command line repeats only calls that have an `Idempotency-Key`.
