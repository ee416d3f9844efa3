# An override that is called off leaves a sound replica distrusting its disk

- **Promise:** O9, B7
- **State:** fixed
- **Test:** `OverrideStepsTest.twoSoundMembersElectALeaderAfterAnOverrideIsCalledOff`
- **Cost:** none

An independent test of the core overrode a shard with one hung disk and one dead process. After 30 s the override was called off. The dead member returned with its disk,
but the two sound members elected no leader: the first waited for the hung one, "because this node's disk may have lost writes". With no override they elect one.
No data is lost, and repeating the override ends the wait (`theyDoIfTheOverrideIsRepeated`).

**Cause.** It came with [the wait for every copy](core10-override-skips-slow-best.md), which stays, since the bug before it lost data. Calling off makes the replica `Recovering`, whatever it was before, and that needs every voter.

**Tried.** A replica that was trusted before the order, and has heard of no later life, becomes a follower again. That cures the wait, but in the simulator it lost an acknowledged write, so it was taken out.
Each order begins a new life. An old disk whose mark holds can so pass the life by which the others would know it for old, and it then votes (`anOverrideThatIsCalledOffDoesNotMakeAnOldDiskCount`).
By reading, a restart of the process after the order makes such a disk a follower too. That was not run.

**Not tried.** Taking the new life back would not help, by reading: the hung member has noted it, and would send the replica back to recovery.
A trusted replica could begin its life only when the override settles. That changes every override that succeeds, and there was no time for an independent test of it.

**Fix.** Now [the sequencer decides each override](../overrides.md). It can be called off only in its survey, which changes nothing. The restart was run later, and [did lose a write](override-called-off-then-restart.md).
