package dev.flotilla.sql.connection;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Definition}s that a connection has now. Committed ones are read straight from the
 * pages, because that pins no snapshot and is safe while a statement runs. Only SQLite knows the
 * temporary ones and those of an open transaction, so {@link #refresh} asks it beforehand.
 */
final class Definitions {
  private final Connection connection;
  private final DatabaseFile file;
  private final Freshness freshness;
  private long generation = -1;
  private List<Definition> temporary = List.of();

  /** Null while the pages tell the truth. */
  private @Nullable List<Definition> asked;

  Definitions(Connection connection, DatabaseFile file, Freshness freshness) {
    this.connection = connection;
    this.file = file;
    this.freshness = freshness;
  }

  /** Call it before a statement's first step. It says whether {@link #main} will be needed. */
  void refresh(boolean needsMain) {
    if (generation != freshness.generation()) {
      temporary =
          connection.hasTemporaryDatabase() ? Definition.allOf("temp", this::column) : List.of();
      asked = null;
      generation = freshness.generation();
    }
    boolean isUnreadable = freshness.schema().isUnknown();
    if (!isUnreadable && !freshness.hasDefinedInMain()) {
      asked = null;
    } else if (asked == null && (needsMain || isUnreadable)) {
      asked = Definition.allOf("main", this::column);
    }
  }

  List<Definition> main() {
    return asked != null ? asked : file.readDefinitions();
  }

  List<Definition> temporary() {
    return temporary;
  }

  private List<String> column(String query) {
    List<String> values = new ArrayList<>();
    try (Script script = Script.of(query);
        Statement statement = requireNonNull(connection.prepareNext(script))) {
      while (statement.step() == Statement.Step.ROW) {
        values.add(new String(statement.getText(0), UTF_8));
      }
    }
    return values;
  }
}
