package dev.flotilla.sql.pipeline;

import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_CONSTRAINT;

import com.google.common.base.Ascii;
import com.google.common.graph.Traverser;
import dev.flotilla.sql.pipeline.PushedChange.Kind;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.TriggerText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds what both a {@link Push} and the triggers that it fires write, if doing so twice differs
 * from doing so once: a new row, or something that the trigger has read before it writes it.
 */
final class DoubledWrites {
  /** Only an update has a column. */
  private record Write(Kind kind, String table, String column) {
    String describe() {
      return switch (kind) {
        case INSERT -> "inserts into " + table;
        case DELETE -> "deletes from " + table;
        default -> "updates of " + table + "." + column;
      };
    }
  }

  /** A kind of change that sets these columns of a table, and the triggers that it fires. */
  private record Firing(Kind kind, String table, List<String> columns, Set<String> triggers) {
    /**
     * Whether the trigger's {@code NEW} has this column from the push, as it had in the replica.
     */
    boolean gives(String column, Definition trigger) {
      return TriggerText.of(trigger.sql()).event().equals(kind.name())
          && Ascii.equalsIgnoreCase(table, trigger.table())
          && columns.contains(column);
    }
  }

  private final Supplier<List<Definition>> definitions;
  private final Set<Write> pushed = new HashSet<>();
  private final Map<Write, String> triggers = new LinkedHashMap<>();
  private final Set<Firing> noted = new HashSet<>();
  private final TextTally tally = new TextTally();

  DoubledWrites(Supplier<List<Definition>> definitions) {
    this.definitions = definitions;
  }

  /** {@code fired} has the triggers that the change may have fired. */
  void add(PushedChange change, Set<String> fired) {
    switch (change.kind()) {
      case INSERT, DELETE -> pushed.add(new Write(change.kind(), change.table(), ""));
      case UPDATE ->
          change.columns().forEach(it -> pushed.add(new Write(Kind.UPDATE, change.table(), it)));
      default -> {}
    }
    Firing firing = new Firing(change.kind(), change.table(), change.columns(), fired);
    if (!change.changesRow()) {
      noted.clear();
    } else if (!fired.isEmpty() && noted.add(firing)) {
      fired.forEach(tally::add);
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
    List<Definition> schema = definitions.get();
    List<Definition> fired =
        schema.stream()
            .filter(it -> it.type().equals("trigger") && firing.triggers().contains(it.name()))
            .toList();
    Traverser<Definition> order =
        Traverser.forGraph(later -> fired.stream().filter(it -> mayRunBefore(it, later)).toList());
    for (Definition trigger : fired) {
      TriggerText text = TriggerText.of(trigger.sql());
      TriggerReads reads = new TriggerReads(schema);
      reads.addQueries(text.head());
      for (Definition other : order.breadthFirst(trigger)) {
        if (!other.equals(trigger)) {
          reads.addAll(TriggerText.of(other.sql()));
        }
      }
      for (String statement : text.statements()) {
        reads.addInputs(statement);
        writesOf(statement).stream()
            .filter(it ->
                it.kind() == Kind.INSERT
                    || reads.has(it.table(), it.column())
                    || isReadFromRow(it, statement, trigger, firing))
            .forEach(it -> triggers.putIfAbsent(it, trigger.name()));
        reads.addCondition(statement);
      }
    }
  }

  /** The triggers for one event run in no set order, and after any trigger that sets them off. */
  private static boolean mayRunBefore(Definition first, Definition second) {
    TriggerText text = TriggerText.of(first.sql());
    String event = TriggerText.of(second.sql()).event();
    return (Ascii.equalsIgnoreCase(first.table(), second.table()) && text.event().equals(event))
        || text.statements().stream()
            .flatMap(it -> writesOf(it).stream())
            .anyMatch(it ->
                it.kind().name().equals(event)
                    && Ascii.equalsIgnoreCase(it.table(), second.table()));
  }

  private static List<Write> writesOf(String statement) {
    List<Write> writes = new ArrayList<>();
    SqlTokens tokens = new SqlTokens(statement);
    if (tokens.skip("DELETE", "FROM")) {
      writes.add(new Write(Kind.DELETE, tokens.nextName(), ""));
    }
    while (!tokens.isAt("")) {
      if (Ascii.equalsIgnoreCase(tokens.next(), "INTO")) {
        writes.add(new Write(Kind.INSERT, tokens.nextName(), ""));
      }
    }
    for (SetClause set : SetClause.in(statement)) {
      set.columns().forEach(it -> writes.add(new Write(Kind.UPDATE, set.table(), it)));
    }
    return writes;
  }

  /** {@code NEW} and {@code OLD} have the columns of the trigger's own table. */
  private static boolean isReadFromRow(
      Write write, String statement, Definition trigger, Firing firing) {
    return Ascii.equalsIgnoreCase(write.table(), trigger.table())
        && SetClause.in(statement).stream()
            .flatMap(it -> it.values().values().stream())
            .anyMatch(value ->
                names(value, "OLD", write.column())
                    || (names(value, "NEW", write.column())
                        && !firing.gives(write.column(), trigger)));
  }

  private static boolean names(String value, String row, String column) {
    for (SqlTokens tokens = new SqlTokens(value); !tokens.isAt(""); ) {
      if (Ascii.equalsIgnoreCase(tokens.nextName(), row)
          && tokens.skip(".")
          && tokens.nextName().equals(column)) {
        return true;
      }
    }
    return false;
  }
}
