# Three more bounds could be used up by one or two accounts

- **Promise:** S15, S16, D9
- **State:** fixed
- **Test:** `SharedPlacesTest`, `LookupsTest`
- **Cost:** an account gets fewer than 4 of an edge's uploads and dumps while others run some; twice as many names may wait for a look-up

**Found by** reading each place that answers 429 on a host, in the sequencer and in management calls. Shown by the unit tests only.

| Bound | What happened | Fix |
|---|---|---|
| An edge's 8 uploads and dumps | Two accounts took all, and a third was refused. | A `FairPool` |
| Names that wait for a look-up | One account could fill the queue. | A `FairPool` |
| Calls that wait at a cut-over's gate | One database's callers filled it for the whole shard. Queries are charged to their account, but other calls are not. | The bound is for each database. |

The sequencer's admission, a host's requests, keys and scans of usage were already by account. The ledger's reports come from shards, which send them again.
