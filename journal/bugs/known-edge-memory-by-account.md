# Large messages that were arriving from many nodes had no bound

- **Promise:** S15
- **State:** fixed
- **Test:** `PartsTest`
- **Cost:** an account may have 256 MiB of messages half received at a node; past that a request gets 429, and an answer is fetched again or gets 504

Known bug 3.7, from a reading of the design. It was never seen on a running fleet, and was not tried on one.

Of its three parts, half-sent requests and WebSocket messages were already [charged to their account](tenant-waiting-requests-fill-edge.md) from their first byte. Answers
from several hosts were not. A connection took a message's whole size from the heap at its first part, and the edge's budget saw it only at its last. So one account that read
32 MB from each of 50 hosts could fill an edge's heap. Requests from many edges could do the same to a host.

Each part now names its account, and a node's connections draw on one fair pool (`Parts`). A message with no room is read and dropped. The test uses the new frames, so it could not be
run without the fix. How long it takes to gather a WebSocket message on the heap is still not timed.
