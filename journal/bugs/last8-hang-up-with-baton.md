# A request on an open stream was sent after its client had hung up

- **Promise:** D30
- **State:** fixed
- **Test:** `DeliveryTest.aWriteOnAnOpenStreamGivesWayToACloseOnceItsClientHasHungUp`, `aKeyedWriteLeavesItsStreamToItsRepeat`, `SocketTest.aDisconnectAlsoDropsWhatWaitsAheadOfAStreamsClose`
- **Cost:** a keyed request that is dropped so leaves its transaction to a repeat, or to the idle limit

It was a lead from a reading of the code. The tests showed it, and failed before the fix. It was not run on real processes.

**Causes.** Before each attempt the edge asked if the client still waited, but not for a request with a baton, so that a close would get through. A write that had waited for a leader was then sent.
And a WebSocket forgot a stream as soon as its client asked to close it. What waited ahead of that close, such as a `COMMIT` behind a backlog, was sent when the socket was lost.

**Fix.** Only a lone close is sent for a client that has gone. Any other request is dropped, and its stream is closed in its place, unless it has an idempotency key.
A socket knows its streams until they are closed.
