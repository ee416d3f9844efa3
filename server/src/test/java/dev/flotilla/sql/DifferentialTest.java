package dev.flotilla.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.sql.connection.Backing;
import dev.flotilla.sql.resource.Scratch;
import dev.flotilla.sqlite.file.MemoryFile;
import dev.flotilla.wire.hrana.Row;
import dev.flotilla.wire.hrana.StreamResult;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/**
 * Sends the same random SQL, on interleaved streams, to sessions and to plain SQLite in WAL mode.
 * {@code -Dsql.seeds=N} runs more seeds.
 */
class DifferentialTest extends SessionFixture {
  private static final int STREAMS = 3;
  private static final int STEPS = 1500;

  @TempDir Path referenceDir;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sql.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void sessionsAgreeWithSqlite(long seed) throws SQLException {
    Random random = new Random(seed);
    RandomSql sql = new RandomSql(random);
    connect(RandomSql.SCHEMA);
    try (Connection setup = openReference();
        Statement statement = setup.createStatement()) {
      statement.executeUpdate(RandomSql.SCHEMA);
    }
    List<Pair> pairs = new ArrayList<>();
    while (pairs.size() < STREAMS) {
      pairs.add(new Pair());
    }
    for (int step = 0; step < STEPS; step++) {
      Pair pair = pairs.get(random.nextInt(STREAMS));
      if (random.nextInt(40) == 0) {
        pair.startNewStream();
      } else if (pair.waiting != null) {
        pair.compare();
      } else {
        pair.send(sql.next(pair.client.session.inTransaction()));
      }
    }
    for (Pair pair : pairs) {
      pair.reference.close();
    }
    assertThat(database.commits).hasSizeGreaterThan(30);
    assertThat(connect().query("PRAGMA integrity_check")).isEqualTo("ok");
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void andWhenPagesAndJournalsSpill(long seed) throws SQLException {
    scratch = new Scratch(MemoryFile::new, Backing.PAGE_BYTES << (seed % 3));
    sessionsAgreeWithSqlite(seed);
  }

  private Connection openReference() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:sqlite:%s?journal_mode=WAL&synchronous=OFF&foreign_keys=true&busy_timeout=0"
            .formatted(referenceDir.resolve("reference.db")));
  }

  /** One stream, and its twin on plain SQLite. */
  private final class Pair {
    Client client = connect();
    Connection reference = openReference();
    Run waiting;
    PreparedStatement twin;
    String sql;

    Pair() throws SQLException {}

    void startNewStream() throws SQLException {
      waiting = null;
      client.session.reset();
      reference.close();
      reference = openReference();
    }

    void send(String next) throws SQLException {
      if (next.equals("COMMIT") && database.isLockedBy(client.backing)) {
        // A commit that changes nothing makes other snapshots stale in SQLite, but not here.
        send("UPDATE tick SET n = n + 1");
      }
      sql = next;
      twin = null;
      waiting = client.start(Requests.execute(sql));
      compare();
      for (String sequel : RandomSql.sequelsOf(next, client.session.inTransaction())) {
        send(sequel);
      }
    }

    /** Where a session waits, SQLite with no busy handler says that it is busy. */
    void compare() throws SQLException {
      StreamResult actual = waiting.advance() ? waiting.results().getFirst() : null;
      if (actual != null) {
        waiting = null;
      }
      try {
        List<Row> expected = runOnReference();
        assertThat(actual).as(sql).isNotNull();
        assertThat(actual.getError().getMessage()).as(sql).isEmpty();
        assertThat(actual.getOk().getExecute().getResult().getRowsList())
            .as(sql)
            .isEqualTo(expected);
      } catch (SQLiteException expected) {
        compareErrors(expected, actual);
      }
      if (twin != null && waiting == null) {
        twin.close();
      }
    }

    private void compareErrors(SQLiteException expected, StreamResult actual) {
      SQLiteErrorCode code = expected.getResultCode();
      if (actual == null) {
        assertThat(code).as(sql).isEqualTo(SQLiteErrorCode.SQLITE_BUSY);
      } else if (code.name().startsWith("SQLITE_BUSY")) {
        // SQLite tries the lock before it finds that the snapshot is stale.
        assertThat(actual.getError().getCode()).as(sql).isEqualTo("SQLITE_BUSY_SNAPSHOT");
      } else {
        assertThat(actual.hasError()).as("%s gives %s", sql, expected).isTrue();
        assertThat(code.name()).as(sql).startsWith(actual.getError().getCode());
        assertThat(expected.getMessage())
            .as(sql)
            .endsWith("(" + actual.getError().getMessage() + ")");
      }
    }

    private List<Row> runOnReference() throws SQLException {
      // A statement that has waited is compiled for the schema as it is now.
      if (twin != null) {
        twin.close();
        twin = null;
      }
      refreshReferenceSchema();
      twin = reference.prepareStatement(sql);
      List<Row> rows = new ArrayList<>();
      ResultSet results = twin.execute() ? twin.getResultSet() : null;
      while (results != null && results.next()) {
        Row.Builder row = Row.newBuilder();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          row.addValues(Requests.value(results.getObject(column)));
        }
        rows.add(row.build());
      }
      return rows;
    }

    /** Sessions never compile against an outdated schema, and plain SQLite sometimes does. */
    private void refreshReferenceSchema() {
      assertThatThrownBy(() -> reference.prepareStatement("SELECT * FROM absent"))
          .hasMessageContaining("no such table");
    }
  }
}
