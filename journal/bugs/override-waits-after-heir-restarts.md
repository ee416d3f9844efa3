# An override waits for a repeat if its heir restarts while a member is away

- **Promise:** Once an override is decided, it finishes by itself, even if a member fails meanwhile
- **State:** open
- **Test:** `OverrideCrashTest.oneThatLosesNothingEndsThoughItsHeirRestartsWhileAMemberIsAway`, expected to fail, and `aRepeatEndsThatOneWithEveryWrite`
- **Cost:** none

The simulator showed it, in seeds 910730 and 911050 at 433900ef. It has not been shown on real processes.

**Cause.** An order that provably loses nothing is [carried out as a healing](../override-as-healing.md). Its heir's process restarts before the era has a leader, and the third member is gone.
A healing's next attempt must prove that the unclosed one has confirmed nothing. For all that the sequencer knows, the heir has run on another disk meanwhile, and served with the absent member (`Copies.mayHaveServedAfter`).
The two members that are up are fenced, so the shard stays stopped. The status asks for a repeat, and that ends it with every write. The test passes with the restart left out.

No fix was tried.
