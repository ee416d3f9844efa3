# A lost pointer hid a shard's bundles, and a lost last segment left no trace

- **State:** fixed
- **Test:** `BundledLogTest.sectionsCountThoughTheirPointerIsLost`, `EveryObjectTest`, `e2e/src/backup-damage.test.ts`

The tester of backups found the first. A bucket lost one pointer just before the fleet was lost. The restore exited with 0, and lacked the writes of 19 s, though the bundles were whole.

A shard with no pointer was an ordinary state, so nothing showed the loss. A shard now always has one, and a reader that finds none reads every host's bundles. The sweep follows the same rule.

Looking for the same mistake showed a second case: nothing named a log's last segment or bundle, so its loss gave the state of 4 s earlier. A mark now follows each, and the status claims only what a mark says.
The recovery of deleted databases also took the state before a gap for the last. It now refuses.
