package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;

import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.IndexLists;
import dev.flotilla.sql.text.JsonInputs;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.Script;
import dev.flotilla.sqlite.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final List<KeptText> allKept = new ArrayList<>(3);
  private final KeptText kept;
  private long generation = -1;
  private List<Definition> temporary = List.of();

  /** Null while the pages tell the truth. */
  private @Nullable List<Definition> asked;

  private final Map<String, Boolean> searches = new HashMap<>();

  Definitions(Connection connection, Sandbox sandbox, Freshness freshness) {
    this.connection = connection;
    this.sandbox = sandbox;
    this.kept = newKept();
    this.freshness = freshness;
  }

  /** Call it before a statement's first step. It says whether {@link #main} will be needed. */
  void refresh(boolean needsMain) {
    if (generation != freshness.generation()) {
      temporary = List.of();
      asked = null;
      searches.clear();
      kept.clear();
      if (connection.hasTemporaryDatabase()) {
        temporary = ask("temp");
      }
      generation = freshness.generation();
    }
    // The connection's schema does not follow this stream's own commits.
    if (freshness.schema().isUnknown()
        || freshness.hasDefinedInMain()
        || (needsMain && sandbox.database().schemaOfSnapshot().isUnknown())) {
      if (asked == null && needsMain) {
        asked = ask("main");
      }
    } else if (asked != null) {
      kept.add(-heapBytes(asked));
      asked = null;
    }
  }

  /** Counts something that the connection makes from them, until {@link #clear} at the latest. */
  KeptText newKept() {
    allKept.add(new KeptText(sandbox));
    return allKept.getLast();
  }

  /** Gives all that memory back, as the connection closes. */
  void clear() {
    allKept.forEach(KeptText::clear);
  }

  boolean mayStoreColumns() {
    String condition = "type = 'table' AND instr(lower(sql), 'stored')";
    return hasAny("main", condition) || (!temporary.isEmpty() && hasAny("temp", condition));
  }

  boolean mayHaveIndexLists() {
    return hasAny("main", "type = 'view' AND instr(lower(name), '" + IndexLists.VIEW + "')");
  }

  /** Whether a table or an index names a function that tells JSON from other text. */
  boolean mayEmbedJson() {
    refresh(/* needsMain= */ false);
    return mayEmbedJson("main") || (!temporary.isEmpty() && mayEmbedJson("temp"));
  }

  private boolean mayEmbedJson(String database) {
    return searches.computeIfAbsent(
        ("SELECT sql FROM %s.sqlite_schema WHERE type IN ('table', 'index')"
                + " AND (instr(lower(sql), 'json') OR instr(lower(sql), 'subtype'))")
            .formatted(database),
        query -> column(query).stream().map(SqlTokens::words).anyMatch(JsonInputs::mayEmbed));
  }

  /**
   * This method asks SQLite, which spares a copy of a schema that is too large to read from the
   * pages.
   */
  private boolean hasAny(String database, String condition) {
    refresh(/* needsMain= */ false);
    return searches.computeIfAbsent(
        "SELECT '' FROM %s.sqlite_schema WHERE %s LIMIT 1".formatted(database, condition),
        query -> !column(query).isEmpty());
  }

  /** The definitions count as the connection's memory, since SQLite itself keeps no comments. */
  private List<Definition> ask(String database) {
    List<Definition> all = Definition.allOf(database, this::column);
    kept.add(heapBytes(all));
    return all;
  }

  private static long heapBytes(List<Definition> definitions) {
    return definitions.stream().mapToLong(Definition::heapBytes).sum();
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
