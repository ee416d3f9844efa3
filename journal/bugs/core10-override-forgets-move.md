# After an override from a copy of before a drain, the shard stayed on two voters

- **Promise:** O7, O24
- **State:** fixed
- **Test:** `OverrideReachTest.aMoveThatTheCopyHasNotSeenIsMadeAgain`
- **Cost:** a host poll carries the members of each shard that has ever been overridden or founded anew

An independent test of the core drained and forgot a host, and then overrode its shards from a copy of before the drain. They waited for the forgotten host for good,
never took in its successor, and stopped at the next single failure.

**Cause.** The members went back with the log. The placer told a shard its members only during a move, and never compared a placement at rest with the shard's own.

**Fix.** The leader of such a shard reports the members that it aims for in the host poll. If they are not the placement's, the placer begins that move again (`Relocations.reconcile`).

That code has since been deleted. Now [the sequencer decides each override](../overrides.md), and the heir's first entry takes the members from the catalog.
