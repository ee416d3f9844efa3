# The override brought a deleted database back

- **Promise:** B10, C3, C12, C32
- **State:** fixed
- **Test:** OverrideTest.aLostDeleteAndALostBlockHoldBeforeTheFirstAnswer, and `e2e/src/override-delete.test.ts`, which replaces the tester's script
- **Cost:** After an override or a restore, a data shard answers 503 until a sequencer answers it. The time was not measured.

The manual admitted it (known bug 1.3), and an independent test of disk faults showed it: with the centre down, a query after the override returned a row of a deleted database.

**Cause.** The leader served the old copy at once. The lost delete came back only with the feed, and never if it had been trimmed.

**Fix.** A shard stores the era of its log in which it last caught up. A leader of another era (`EraStart`) serves nothing and takes no feed until it has asked
the sequencer and logged the commands that a restore already used (`CatchUp`). That also brings back lost rotations and settings, and stops a source whose move's freeze may be lost.
The override itself still succeeds without the centre. The script failed on 923f892 and holds after the fix.

**Set aside, by reasoning.**
- Asking a routing replica: it may be behind.
- Marking every missed create as lost, as a restore does: an override that loses nothing would ruin creates that were only waiting. The sequencer says which the shard had once committed.
  One that has just taken over knew that only as of its last checkpoint, which was [a further bug](ops3-override-serves-empty.md).
- Removing every object that the catalog does not know: if the shard has missed no entry it is kept, as C33 says.

Writes that only the absent members held are still lost. No copy of them is within reach, and the operator has accepted that.

Each test named above was seen to fail with the fix switched off.
