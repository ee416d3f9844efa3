package dev.flotilla.sql.pipeline;

import dev.flotilla.runtime.WireReader;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.wire.hrana.Stmt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;

/** A look through a whole {@link Push} before it runs, for the steps that must not. */
final class PushedSteps {
  private final List<AppliedChanges.Entry> changes = new ArrayList<>();
  private final BitSet leftOut = new BitSet();
  private final BitSet makingRoom = new BitSet();
  private final NotedUpserts upserts = new NotedUpserts();
  private int repeats;

  PushedSteps(Iterator<WireReader> steps) {
    PushedChange last = PushedChange.NONE;
    for (int index = 0; steps.hasNext(); index++) {
      Stmt step = PushedChange.statementIn(steps.next());
      PushedChange change = PushedChange.of(step);
      leftOut.set(index, change.isNote());
      if (index >= PushMark.OPENING_STEPS && isReplayedAlike(change)) {
        changes.add(AppliedChanges.Entry.of(index, change, step));
      }
      if (putsBack(last, change)) {
        makingRoom.set(index - 1);
      }
      upserts.add(index, change);
      last = change;
    }
  }

  void leaveOutRepeats(AppliedChanges applied) {
    repeats = applied.repeatsIn(changes);
    changes.subList(0, repeats).forEach(it -> leftOut.set(it.step()));
  }

  boolean isLeftOut(int index) {
    return leftOut.get(index);
  }

  /** Whether it is the first half of an upsert. */
  boolean onlyMakesRoom(int index) {
    return makingRoom.get(index) && upserts.has(index + 1);
  }

  boolean mayOverwrite(int index) {
    return upserts.mayOverwrite(index);
  }

  List<AppliedChanges.Entry> newChanges() {
    return changes.subList(repeats, changes.size());
  }

  private static boolean isReplayedAlike(PushedChange change) {
    return change.isNote()
        ? change.isNoteOf(PushCodes.END_OF_REPLAY)
        : change.kind() != Kind.COMMIT && !change.table().equals(Push.MARKS);
  }

  /** A pull turns an unsent upsert into a delete and an insert. */
  private static boolean putsBack(PushedChange first, PushedChange second) {
    return first.kind() == Kind.DELETE
        && second.kind() == Kind.INSERT
        && first.table().equals(second.table())
        && first.keyValues().equals(second.keyValues());
  }
}
