# A shard's restore that was cut short could not be run again

- **Promise:** O25
- **State:** fixed
- **Test:** `CutShortRestoreTest`
- **Cost:** one flag in the messages of a member that has no state

An independent test found it. The member that had loaded the backup crashed just as the shard was being founded, so only the two others were founded, with no state.
They elected each other in turn, for ever. A second restore then said that a member had a copy, and advised the override, which founded the shard empty: 9 of 36 databases were lost.

**Cause.** A member with no state took any leader for proof that somebody had one. It also reported the founding entry as applied, so the command did not list the shard as lost.
An earlier fix had only changed the advice in one message.

**Fix.** Each message says whether its sender has a state, and a member with none reports that it has applied nothing.

**Set aside.** A member with no state could refuse to stand for election unless a sound one answers it. But its log may be the only way forward while the sound member is still recovering, and answers no request for a vote.
