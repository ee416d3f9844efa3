# A fast control node's clock left new databases without history

- **Promise:** C17, U25
- **State:** fixed
- **Test:** `BirthTimeTest`
- **Cost:** Three small calls from the sequencer every 2 s

An independent test of the core found it. With the sequencer 10 minutes fast, a database was born in the future. Commit times never go back, so ten minutes of commits shared one time, and none could be restored.

**Fix.** The sequencer compares its clock with three hosts', and takes off what it is ahead (`BirthClock`). A new sequencer [waits for that](record11-fast-new-sequencer.md).

Set aside: having the shard date the birth. Replicas apply the catalog's entry as it is, so each would need the leader's time in it, for creates, branches and repairs alike.
