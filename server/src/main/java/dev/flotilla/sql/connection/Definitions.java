package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Definition}s that a connection has now. Committed ones are read straight from the
 * pages, because that pins no snapshot and is safe while a statement runs. Only SQLite knows the
 * temporary ones and those of an open transaction, so {@link #refresh} asks it beforehand.
 */
final class Definitions {
  private final Connection connection;
  private final Sandbox sandbox;
  private final Freshness freshness;
  private long generation = -1;
  private List<Definition> temporary = List.of();

  /** Null while the pages tell the truth. */
  private @Nullable List<Definition> asked;

  Definitions(Connection connection, Sandbox sandbox, Freshness freshness) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.freshness = freshness;
  }

  /** Call it before a statement's first step. It says whether {@link #main} will be needed. */
  void refresh(boolean needsMain) {
    if (generation != freshness.generation()) {
      clear();
      temporary = connection.hasTemporaryDatabase() ? ask("temp") : List.of();
      generation = freshness.generation();
    }
    boolean isUnreadable = freshness.schema().isUnknown();
    if (!isUnreadable && !freshness.hasDefinedInMain()) {
      dropAsked();
    } else if (asked == null && (needsMain || isUnreadable)) {
      asked = ask("main");
    }
  }

  /** Gives their memory back. */
  void clear() {
    dropAsked();
    sandbox.allocated(-heapBytes(temporary));
    temporary = List.of();
  }

  private void dropAsked() {
    if (asked != null) {
      sandbox.allocated(-heapBytes(asked));
      asked = null;
    }
  }

  /** They count as the connection's memory, since SQLite itself keeps no comments. */
  private List<Definition> ask(String database) {
    List<Definition> all = Definition.allOf(database, this::column);
    sandbox.allocated(heapBytes(all));
    return all;
  }

  private static long heapBytes(List<Definition> definitions) {
    return definitions.stream()
        .mapToLong(it -> Statement.heapBytesOfText(it.sql().length() + it.name().length()))
        .sum();
  }

  List<Definition> main() {
    return asked != null ? asked : sandbox.database().readDefinitions();
  }

  List<Definition> temporary() {
    return temporary;
  }

  private List<String> column(String query) {
    try (Script script = Script.of(query);
        Statement statement = requireNonNull(connection.prepareNext(script))) {
      return statement.textRows().stream().map(List::getFirst).toList();
    }
  }
}
