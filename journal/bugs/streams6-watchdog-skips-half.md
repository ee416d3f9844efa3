# At a round trip of about 25 ms, half of the waiting writes outlived their token

- **Promise:** S8, D30
- **State:** fixed
- **Test:** `LateCommitsTest.theEdgeIsAskedAboutEveryWaitingWrite`
- **Cost:** A request may be asked about 20 ms later.

An independent test of this round's fixes found it, though it is older than they are. Two to five of six waiting writes were applied 7 s after their group's rotation.

**Cause.** Each request was asked about on every second tick of its own count, which made two sets. A set was skipped while the other's question was out, and at some round trips that was always.

**Fix.** One count serves all requests.
