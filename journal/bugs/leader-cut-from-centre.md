# Creates and deletes failed while their shard's leader could not reach the centre

- **Promise:** Changes work through one fault
- **State:** fixed
- **Test:** `CutLinksTest`, `e2e/src/bad-links.alone.ts`
- **Cost:** While that link is down, the shard's catalog entries take one more hop.

The last independent test of 0.4.0 found it. On real processes, with only that link cut, all 15 creates, branches and deletes of that shard got 503.

**Cause.** The sequencer delivered entries only to the leader itself. Edges could already go through a follower, but only after trying for 1.5 s.

**Fix.** The sequencer takes the same detour. Allowing it was not enough, since its calls last 1 s. An edge's wait for a create had the same mistake, and a branch's snapshot had no detour at all.
These calls are harmless to repeat, so they now turn to a follower after 0.4 s.

Handing the lead over was the other way. It would have let a fault of the centre's links interrupt queries.
