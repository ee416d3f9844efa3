# An override that was called off, and a restart, lost an acknowledged write

- **Promise:** B8, F3
- **State:** fixed
- **Test:** `OverrideStepsTest.anOverrideThatIsCalledOffDoesNotMakeAnOldDiskCount`, `norDoesAFence`
- **Cost:** none

A review of the known bugs found it in the simulator. Member `a` returned to a machine that it had left, whose mark still vouched for its old disk. It took an override that was then called off, and restarted.
It then elected a leader with the lagging `c`, without the writes that only `b` held.

**Cause.** Taking the order began a new life, and stored it. That life was above the one by which `c` would have known the disk for old.

**Fix.** Now [the sequencer decides each override](../overrides.md). Neither its survey nor its fence touches a life.
