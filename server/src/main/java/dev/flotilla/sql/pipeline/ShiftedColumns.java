package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.Collections;
import java.util.List;

/**
 * A replica keeps its changes by the columns' positions, and names those only for its {@link Push}.
 * So it gives a wrong name for each column that comes after one which it has since dropped.
 */
final class ShiftedColumns {
  private final SetMultimap<String, String> named = HashMultimap.create();

  void add(PushedChange change, PushedTable table) {
    named.putAll(table.name(), change.columns());
    if (!table.hasRowidAsKey()) {
      named.putAll(table.name(), change.key());
    }
  }

  void beforeDrop(String column, PushedTable table) {
    List<String> all = table.columns();
    if (!Collections.disjoint(
        named.get(table.name()), all.subList(all.indexOf(column) + 1, all.size()))) {
      throw SQLITE_CONSTRAINT.because(
          "the replica has dropped %s.%s after a change, which would now land in another column"
              .formatted(table.name(), column));
    }
  }
}
