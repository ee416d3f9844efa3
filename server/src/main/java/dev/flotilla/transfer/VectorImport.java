package dev.flotilla.transfer;

import dev.flotilla.sql.schema.VectorIndex;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.text.Quote;
import java.io.IOException;
import java.util.List;

/**
 * Turns an upload's vector indexes from libSQL's into ours. libSQL keeps a graph in a table beside
 * each index, and leaves the index's own b-tree as it finds it, which an integrity check would take
 * for damage. The indexed table has every vector, so the graph is dropped and the index made anew.
 */
final class VectorImport {
  /** libSQL's list of the indexes that have a graph. */
  static final String GRAPHS = "libsql_vector_meta_shadow";

  private static final String COLUMNS =
      """
      SELECT c.name FROM sqlite_schema s, temp.pragma_table_info(?1, 'main') c
      WHERE s.type = 'table' AND s.name = ?1
      """;

  private VectorImport() {}

  static void adoptIndexes(TransferSpace scratch, DiskFile file) throws IOException {
    try (LocalDatabase database = scratch.openWatched(file, file.size())) {
      Connection connection = database.connection();
      Integrity.prepare(database);
      boolean hasGraphs = database.column(COLUMNS, GRAPHS).equals(List.of("name", "metadata"));
      List<String> graphs = hasGraphs ? database.column("SELECT name FROM " + GRAPHS) : List.of();
      for (VectorIndex index : VectorIndex.allOf(connection)) {
        adopt(index, graphs.contains(index.text().name()));
      }
      if (hasGraphs) {
        connection.execute("DROP TABLE " + GRAPHS);
      }
    }
  }

  /** The table in which libSQL keeps an index's graph, as SQL. */
  static String graphTable(String index) {
    return Quote.name(index + "_shadow");
  }

  private static void adopt(VectorIndex index, boolean hasGraph) {
    if (!hasGraph && index.text().shape().isPresent()) {
      return;
    }
    Connection connection = index.connection();
    String name = index.text().name();
    try {
      if (hasGraph) {
        connection.execute("DROP TABLE IF EXISTS " + graphTable(name));
      }
      index.makeAnew();
    } catch (SqliteException e) {
      throw LocalDatabase.explain("the vector index " + name + " cannot be rebuilt", e);
    }
  }
}
