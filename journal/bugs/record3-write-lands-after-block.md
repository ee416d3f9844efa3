# Writes landed seconds after `block_writes` was acknowledged

- **Promise:** C12, S7, S8
- **State:** fixed
- **Test:** `LateCommitsTest`
- **Cost:** a change that forbids something takes one more call, to the database's leader, which waits up to 0.5 s for running requests and then for the log. It gets 504 if that leader cannot be reached. Dropping a commit that is being sent ends the database's open transactions, and a script that has earlier commits stored gets 504. Not measured.

Found by an independent check of clients' records. A script made 100 inserts and then ran a slow statement. The table had no rows under the block, and 100 some seconds later.

**Cause.** A commit was judged when SQLite made it. It then stayed private until its turn ended, and a large one went to the log in parts for seconds more, with no second look. The same held for `size_limit`. A rotation stopped a running request, but not a commit that was being sent,
and a group's rotation did not stop a script that had published a commit, because the host could not tell it from a client that had hung up.

**Fix.** Each request has a `Permit`, which is asked when a turn's commits are published and before each part is sent. The edge answers a change only after the leader has enforced it and the log has settled what it already had. An edge now tells a host which requests' tokens are dead.

**Set aside.** Refusing commits as the log is applied is exact, but would drop acknowledged commits when a log of 0.2.0 is replayed. Holding back the shard's answer to the feed would let one tenant delay its neighbours' creates. With no half second of grace, a change would give 504 to most busy scripts.
