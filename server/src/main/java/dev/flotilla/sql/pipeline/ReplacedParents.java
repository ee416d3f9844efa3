package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import dev.flotilla.sql.alter.OwnStatements;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.wire.hrana.Value;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Finds the parents that a {@link Push} drops, or deletes and puts back, at the cost of their
 * children. A replica with foreign keys off has kept those, and its push does not say so.
 */
final class ReplacedParents {
  /** By table, the keys of the rows whose deletes changed other rows. */
  private final SetMultimap<String, Map<String, Value>> deleted = LinkedHashMultimap.create();

  private final Set<String> replaced = new LinkedHashSet<>();

  /** The tables that got a row under another primary key after such a delete. */
  private final Set<String> refilled = new LinkedHashSet<>();

  void add(PushedChange change, boolean hadSideEffect) {
    String table = change.table();
    if (change.kind() == Kind.DROP_TABLE && hadSideEffect) {
      replaced.add(table);
    } else if (change.kind() == Kind.DELETE && hadSideEffect) {
      deleted.put(table, change.keyValues());
    } else if (change.kind() == Kind.INSERT && deleted.containsKey(table)) {
      Set<String> key = deleted.get(table).iterator().next().keySet();
      (deleted.containsEntry(table, change.inserted(key)) ? replaced : refilled).add(table);
    }
  }

  void check(OwnStatements sql) {
    replaced.forEach(it -> DeleteActions.childOf(it, sql).ifPresent(child -> refuse(it, child)));
    refilled.forEach(
        it -> DeleteActions.childByOtherKey(it, sql).ifPresent(child -> refuse(it, child)));
  }

  private static void refuse(String parent, String child) {
    throw SQLITE_CONSTRAINT.because(
        ("replacing a row of %s, or dropping it, would run the ON DELETE action of %s, which the"
                + " replica may not have run; update the row instead, and leave its key alone")
            .formatted(parent, child));
  }
}
