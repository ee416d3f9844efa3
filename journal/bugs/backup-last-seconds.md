# A restore from the backup loses its last seconds

- **Promise:** B8, N2
- **State:** open
- **Test:** `e2e/known/backup-last-seconds.mjs`, expected to fail
- **Cost:** none

The manual admits it (known bugs 1.4 and 1.5). It takes the loss of all three replicas of a shard.

**No fix is possible** within the other promises. The backup would have to hold each write before it is acknowledged, so queries would wait for the backup store, which O28 forbids, and its outage
would stop all writes. What could be fixed was: the backup [claims only what it holds](operator-paused-leader.md), and a restore names what is missing.
