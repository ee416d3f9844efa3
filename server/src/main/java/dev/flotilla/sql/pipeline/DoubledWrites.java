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

  /** A kind of change that sets these columns of a table, and the triggers that it fires. */
  private record Firing(
      PushedChange.Kind kind, String table, List<String> columns, Set<String> triggers) {
    /**
     * Whether the trigger's {@code NEW} has this column from the push, as it had in the replica.
     */
    boolean gives(String column, Definition trigger) {
      SqlTokens tokens = new SqlTokens(trigger.sql());
      while (!tokens.isAtAny("", "INSERT", "UPDATE", "DELETE")) {
        tokens.next();
      }
      return tokens.isAt(kind.name())
          && Ascii.equalsIgnoreCase(table, trigger.table())
          && columns.contains(column);
    }
  }

  private final Supplier<List<Definition>> definitions;
  private final Set<Write> pushed = new HashSet<>();
  private final Map<Write, String> triggers = new LinkedHashMap<>();
  private final Set<Firing> noted = new HashSet<>();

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
    Firing firing = new Firing(change.kind(), change.table(), change.columns(), fired);
    if (!change.changesRow()) {
      noted.clear();
    } else if (!fired.isEmpty() && noted.add(firing)) {
      noteTriggers(firing);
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

  private void noteTriggers(Firing firing) {
    for (Definition each : definitions.get()) {
      if (each.type().equals("trigger") && firing.triggers().contains(each.name())) {
        writesOf(each, firing).forEach(write -> triggers.putIfAbsent(write, each.name()));
      }
    }
  }

  private static List<Write> writesOf(Definition trigger, Firing firing) {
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
            if (reads(value, set.table(), column, isOwnTable, firing.gives(column, trigger))) {
              writes.add(new Write(set.table(), column));
            }
          });
    }
    return writes;
  }

  /** {@code NEW} and {@code OLD} have the columns of the trigger's own table. */
  private static boolean reads(
      String value, String table, String column, boolean isOwnTable, boolean isGiven) {
    // It may then have given the table any alias.
    boolean namesTable = SqlTokens.words(value).contains(table);
    for (SqlTokens tokens = new SqlTokens(value); !tokens.isAt(""); ) {
      boolean isOfRow = tokens.isAtAny("NEW", "OLD");
      boolean isFromPush = isGiven && tokens.isAt("NEW");
      String name = tokens.nextName();
      boolean mayBeOfTable = true;
      if (tokens.skip(".")) {
        name = tokens.nextName();
        mayBeOfTable = isOfRow ? isOwnTable && !isFromPush : namesTable;
      }
      if (mayBeOfTable && name.equals(column) && !tokens.isAt("(")) {
        return true;
      }
    }
    return false;
  }
}
