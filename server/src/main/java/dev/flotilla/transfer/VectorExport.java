package dev.flotilla.transfer;

import static dev.flotilla.transfer.VectorImport.GRAPHS;

import dev.flotilla.sql.sandbox.AddedFunctions;
import dev.flotilla.sql.schema.VectorIndex;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.FunctionLibrary;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.Statement;
import dev.flotilla.sqlite.Statement.Step;
import dev.flotilla.sqlite.Supervisor;
import dev.flotilla.sqlite.action.Action;
import dev.flotilla.sqlite.error.ResultCode;
import dev.flotilla.sqlite.error.SqliteException;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.file.VfsFile;
import dev.flotilla.sqlite.metadata.WriterVersion;
import dev.flotilla.sqlite.text.Quote;
import dev.flotilla.sqlite.vector.VectorBlob;
import dev.flotilla.transfer.LibsqlGraph.Node;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/**
 * Adds to an exported file the graphs without which libSQL cannot use its vector indexes. It holds
 * one index's vectors in memory and has no limit on time, so it runs on the user's own machine.
 */
public final class VectorExport {
  private final Connection connection;

  private VectorExport(Connection connection) {
    this.connection = connection;
  }

  /** A file with no vector index stays as it is, and so does one that is corrupt. */
  public static void addGraphs(Path path) throws IOException {
    try (DiskFile file = DiskFile.open(path)) {
      WriterVersion writer = FileHeader.writer(file);
      try (Connection connection =
          Sqlite.load().open(new Unlimited(file, path.resolveSibling("")))) {
        connection.execute("BEGIN");
        VectorIndex.allOf(connection).forEach(new VectorExport(connection)::addGraph);
        connection.execute("COMMIT");
      } catch (SqliteException e) {
        if (e.code() != ResultCode.CORRUPT) {
          throw LocalDatabase.explain("cannot add libSQL's graphs (see --no-vector-graphs)", e);
        }
      }
      // SQLite has signed the header, but an import must know which one computed the user's data.
      FileHeader.setWriter(file, writer);
    }
  }

  private void addGraph(VectorIndex index) {
    String name = index.text().name();
    String table = VectorImport.graphTable(name);
    createTables(name, table);
    // libSQL's VACUUM replays the schema in order, and fails unless the graph comes first.
    index.makeAnew();
    connection.execute(
        "INSERT INTO %s (index_key, data) SELECT %s, iif(typeof(%s) = 'text', vector(%<s), %<s) %s"
            .formatted(table, index.key(), index.vector(), index.rows()));
    List<Node> nodes = new ArrayList<>();
    try (Statement rows = connection.prepare("SELECT rowid, data FROM " + table)) {
      while (rows.step() == Step.ROW) {
        nodes.add(new Node(rows.getLong(0), VectorBlob.of(MemorySegment.ofArray(rows.getBlob(1)))));
      }
    }
    Collections.shuffle(nodes, new Random(0));
    LibsqlGraph graph = new LibsqlGraph(index.shape(), index.metric(), nodes);
    for (int node = 0; node < nodes.size(); node++) {
      write(
          "UPDATE %s SET data = ? WHERE rowid = %s".formatted(table, nodes.get(node).rowid()),
          graph.encode(node));
    }
    write("REPLACE INTO %s VALUES (%s, ?)".formatted(GRAPHS, Quote.text(name)), graph.settings());
  }

  private void createTables(String index, String table) {
    connection.execute(
        "CREATE TABLE IF NOT EXISTS %s (name TEXT PRIMARY KEY, metadata BLOB) WITHOUT ROWID"
            .formatted(GRAPHS));
    if (hasRow("SELECT 1 FROM %s WHERE name = %s".formatted(GRAPHS, Quote.text(index)))) {
      // A dump of libSQL's that was run as queries has left a graph, which nothing has kept up.
      connection.execute("DROP TABLE IF EXISTS " + table);
    }
    boolean isKeyTheRowid =
        hasRow(
            """
            SELECT 1 FROM sqlite_schema s, temp.pragma_index_xinfo(s.name) x
            LEFT JOIN temp.pragma_table_xinfo(s.tbl_name) c USING (cid)
            WHERE s.name = %s AND NOT x.key AND x.coll LIKE 'BINARY'
              AND (x.cid = -1 OR c.type LIKE '%%INT%%')
            """
                .formatted(Quote.text(index)));
    connection.execute(
        "CREATE TABLE %s (%s, data BLOB)"
            .formatted(
                table,
                isKeyTheRowid
                    ? "index_key INTEGER PRIMARY KEY"
                    : "rowid INTEGER PRIMARY KEY, index_key UNIQUE"));
    connection.execute(
        "CREATE INDEX %s ON %s (%s)"
            .formatted(
                Quote.name(index + "_shadow_idx"), table, isKeyTheRowid ? "index_key" : "rowid"));
  }

  private boolean hasRow(String sql) {
    try (Statement query = connection.prepare(sql)) {
      return query.step() == Step.ROW;
    }
  }

  private void write(String sql, byte[] blob) {
    try (Statement statement = connection.prepare(sql)) {
      statement.bindBlob(1, blob, 0, blob.length);
      statement.step();
    }
  }

  private record Unlimited(DiskFile file, Path folder) implements Supervisor {
    @Override
    public VfsFile database() {
      return file.share();
    }

    @Override
    public FunctionLibrary functions() {
      return AddedFunctions.ALL;
    }

    @Override
    public VfsFile createTemporaryFile() throws IOException {
      return new DiskFile(folder, _ -> {});
    }

    @Override
    public boolean authorize(Action action, String subject, String detail, String schema) {
      return true;
    }

    @Override
    public void checkProgress() {}

    @Override
    public void checkAllocation(long bytes) {}

    @Override
    public void allocated(long bytes) {}
  }
}
