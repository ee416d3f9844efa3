# A shard that had a leader did not ignore the override

- **Promise:** O24, B7
- **State:** fixed
- **Test:** `OverrideReachTest.aFollowerThatIsCutOffDoesNotDeposeItsLeader`
- **Cost:** an override that reaches no majority of the members, or of the wanted members, gets 409 and changes nothing

An independent test of the core cut one follower off from its leader, and overrode the shard. When the link healed, all three went into a new era.
The centre was down, so the shard served nothing until it was back.

**Cause.** Each member decided alone, and the follower knew of no leader.

**Fix.** The edge sends no order if any member in reach knows of a leader. Nor does it if it reaches only a minority, since the rest may have one.
