package dev.flotilla.sql.pipeline;

import com.google.common.base.Splitter;
import com.google.common.primitives.Longs;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.pipeline.PushedChange.Rowid;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the inserts of a {@link Push} that updated a row of the replica. A note before a
 * statement's inserts has their number, the rowid of the last, and those of the rows that were new.
 */
final class NotedUpserts {
  private static final class Run {
    private final PushedChange note;

    /** They count once the last row has come, which the app's transform may have left out. */
    private final List<Integer> steps = new ArrayList<>();

    private final long[] added;
    private long left;

    Run(PushedChange note) {
      this.note = note;
      this.left = note.inserted("inserts").getInteger();
      String list = note.inserted("added").getText().toStringUtf8();
      this.added =
          Splitter.on(',')
              .splitToStream(list)
              .map(Longs::tryParse)
              .filter(Objects::nonNull)
              .mapToLong(Long::longValue)
              .sorted()
              .toArray();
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
    long last = run.note.inserted("id").getInteger();
    long id = insert.rowid().map(Rowid::id).orElse(last);
    if (Arrays.binarySearch(run.added, id) < 0) {
      run.steps.add(step);
    }
    if (id == last) {
      run.steps.forEach(upserts::set);
      run.steps.clear();
    }
  }
}
