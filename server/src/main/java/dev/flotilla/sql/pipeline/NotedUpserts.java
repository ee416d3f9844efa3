package dev.flotilla.sql.pipeline;

import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.pipeline.PushedChange.Rowid;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the inserts of a {@link Push} that the app made by an upsert. A note before them has their
 * number, the rowid of the last, and the highest rowid that the table had. A row above that may
 * have been numbered by the replica.
 */
final class NotedUpserts {
  private static final class Run {
    private final PushedChange note;

    /** They count once the last row has come, which the app's transform may have left out. */
    private final List<Integer> steps = new ArrayList<>();

    private long left;

    Run(PushedChange note) {
      this.note = note;
      this.left = note.insertedInteger("inserts");
    }
  }

  private final Map<Integer, Run> runs = new HashMap<>();
  private final BitSet upserts = new BitSet();
  private final BitSet replayed = new BitSet();

  void add(int step, PushedChange change) {
    if (change.isNote()) {
      change.newRowid().ifPresent(it -> runs.put(it.tableTag(), new Run(change)));
    } else if (change.kind() == Kind.INSERT) {
      Run run = runs.get(PushCodes.nameTag(change.table()));
      if (run != null && run.left > 0) {
        run.left--;
        replayed.set(step, run.note.isReplayedNote());
        addTo(run, step, change);
      }
    }
  }

  boolean has(int step) {
    return upserts.get(step);
  }

  /** A pull may have taken the row of a replayed one away. */
  boolean mayOverwrite(int step) {
    return has(step) && !replayed.get(step);
  }

  private void addTo(Run run, int step, PushedChange insert) {
    long highest = run.note.insertedInteger("highest");
    long last = run.note.insertedInteger("id");
    long id = highest == PushCodes.ANY_ROWID ? last : insert.rowid().map(Rowid::id).orElse(last);
    if (id <= highest) {
      run.steps.add(step);
    }
    if (id == last) {
      run.steps.forEach(upserts::set);
      run.steps.clear();
    }
  }
}
