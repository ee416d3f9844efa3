package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds what both a {@link Push} and the triggers that it fires write, if doing so twice differs
 * from doing so once: a new row, or a column that is computed from itself.
 */
final class DoubledWrites {
  /** With no column, it is an insert. */
  private record Write(String table, String column) {
    String describe() {
      return column.isEmpty() ? "inserts into " + table : "updates of " + table + "." + column;
    }
  }

  private final Supplier<List<Definition>> definitions;
  private final Set<Write> pushed = new HashSet<>();
  private final Map<Write, String> triggers = new LinkedHashMap<>();
  private final Set<String> noted = new HashSet<>();

  DoubledWrites(Supplier<List<Definition>> definitions) {
    this.definitions = definitions;
  }

  /** {@code fired} has the triggers that the change may have fired. */
  void add(PushedChange change, Set<String> fired) {
    switch (change.kind()) {
      case INSERT -> pushed.add(new Write(change.table(), ""));
      case UPDATE -> change.columns().forEach(it -> pushed.add(new Write(change.table(), it)));
      default -> {}
    }
    if (!change.changesRow()) {
      noted.clear();
    } else if (noted.addAll(fired)) {
      noteTriggers(fired);
    }
  }

  void check() {
    triggers.forEach((write, trigger) -> {
      if (pushed.contains(write)) {
        throw SQLITE_CONSTRAINT.because(
            ("the replica sends %s, which the trigger %s would make again; have the client's"
                    + " transform skip them")
                .formatted(write.describe(), trigger));
      }
    });
  }

  private void noteTriggers(Set<String> names) {
    for (Definition each : definitions.get()) {
      if (each.type().equals("trigger") && names.contains(each.name())) {
        writesOf(each).forEach(write -> triggers.putIfAbsent(write, each.name()));
      }
    }
  }

  private static List<Write> writesOf(Definition trigger) {
    List<Write> writes = new ArrayList<>();
    for (SqlTokens tokens = new SqlTokens(trigger.sql()); !tokens.isAt(""); ) {
      if (Ascii.equalsIgnoreCase(tokens.next(), "INTO")) {
        writes.add(new Write(tokens.nextName(), ""));
      }
    }
    for (SetClause set : SetClause.in(trigger.sql())) {
      boolean isOwnTable = Ascii.equalsIgnoreCase(set.table(), trigger.table());
      set.values()
          .forEach((column, value) -> {
            if (reads(value, set.table(), column, isOwnTable)) {
              writes.add(new Write(set.table(), column));
            }
          });
    }
    return writes;
  }

  /** {@code NEW} and {@code OLD} have the columns of the trigger's own table. */
  private static boolean reads(String value, String table, String column, boolean isOwnTable) {
    // It may then have given the table any alias.
    boolean namesTable = SqlTokens.words(value).contains(table);
    for (SqlTokens tokens = new SqlTokens(value); !tokens.isAt(""); ) {
      boolean isOfRow = tokens.isAtAny("NEW", "OLD");
      String name = tokens.nextName();
      boolean mayBeOfTable = true;
      if (tokens.skip(".")) {
        name = tokens.nextName();
        mayBeOfTable = isOfRow ? isOwnTable : namesTable;
      }
      if (mayBeOfTable && name.equals(column) && !tokens.isAt("(")) {
        return true;
      }
    }
    return false;
  }
}
