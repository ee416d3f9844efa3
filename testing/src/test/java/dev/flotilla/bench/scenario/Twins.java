package dev.flotilla.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.client.Answer;
import dev.flotilla.client.DatabaseClient;
import dev.flotilla.client.Reply;
import dev.flotilla.client.Result;
import dev.flotilla.client.Sql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

/** A stream of Flotilla's and a connection to plain SQLite in WAL mode, which must agree. */
final class Twins implements AutoCloseable {
  private final DatabaseClient client;
  private final Connection reference;
  private String baton;
  private String sql;
  private boolean isTied;
  private CompletableFuture<Reply<Answer>> reply;

  Twins(DatabaseClient client, Path file) throws SQLException {
    this.client = client;
    this.reference = open(file);
  }

  static Connection open(Path file) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:sqlite:%s?journal_mode=WAL&synchronous=OFF&foreign_keys=true&busy_timeout=0"
            .formatted(file));
  }

  /** Whether a transaction can be begun in this way. It is ended at once. */
  static boolean canBegin(Connection connection, String begin) {
    try (Statement statement = connection.createStatement()) {
      statement.executeUpdate(begin + "; COMMIT");
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  boolean inTransaction() {
    return !canBegin(reference, "BEGIN");
  }

  /**
   * Runs a statement on both. False if SQLite is busy: Flotilla then queues the statement, unless
   * {@code mayQueue} is off, in which case it is not sent.
   */
  boolean run(String next, boolean mayQueue) throws SQLException {
    if (next.equals("PRAGMA foreign_keys = 0") && !inTransaction()) {
      // Over HTTP it is refused, and so are cascades until the wish is taken back.
      Answer refusal = client.stream(baton, List.of(Sql.of(next)), false).join().value();
      assertThat(refusal.results().getFirst()).isInstanceOf(Result.Failed.class);
      baton = refusal.baton();
      return run("PRAGMA foreign_keys = 1", false);
    }
    sql = next;
    isTied |= next.startsWith("PRAGMA recursive_triggers =") || next.startsWith("CREATE TEMP ");
    Optional<Result> expected = runOnReference();
    if (expected.isPresent() || mayQueue) {
      reply = client.stream(baton, List.of(Sql.of(sql)), /* close= */ false);
    }
    expected.ifPresent(this::compare);
    return expected.isPresent();
  }

  /** Gives a queued statement another try. False if it must still wait. */
  boolean resume() throws SQLException {
    Optional<Result> expected = runOnReference();
    expected.ifPresent(this::compare);
    return expected.isPresent();
  }

  /** The stream must refuse to go on. Its twin rolls back. */
  private void assertLost() throws SQLException {
    if (baton != null) {
      Reply<Answer> late =
          client.stream(baton, List.of(Sql.of("DELETE FROM parent")), false).join();
      assertThat(late.code()).isEqualTo("STREAM_EXPIRED");
    }
    reference.close();
  }

  /** A plain stream must go on as it was, and any other be lost. */
  void assertAfterLeaderChange() throws SQLException {
    if (inTransaction() || isTied) {
      assertLost();
      return;
    }
    assertThat(run("SELECT last_insert_rowid(), total_changes()", false)).isTrue();
    assertThat(run("PRAGMA foreign_keys", false)).isTrue();
    close();
  }

  @Override
  public void close() throws SQLException {
    client.stream(baton, List.of(), /* close= */ true).join().value();
    reference.close();
  }

  private void compare(Result expected) {
    Answer answer = reply.join().value();
    baton = answer.baton();
    Result actual = answer.results().getFirst();
    assertThat(actual).as(sql).hasSameClassAs(expected);
    if (expected instanceof Result.Failed wanted && actual instanceof Result.Failed got) {
      // The driver gives extended codes, and wraps SQLite's message in words of its own.
      assertThat(wanted.code()).as(sql).startsWith(got.code());
      if (!wanted.code().equals("SQLITE_BUSY_SNAPSHOT")) {
        assertThat(wanted.message()).as(sql).endsWith("(" + got.message() + ")");
      }
    } else {
      assertThat(cells(actual)).as(sql).isDeepEqualTo(cells(expected));
    }
  }

  private static Object[][] cells(Result result) {
    return ((Result.Rows) result).rows().stream().map(List::toArray).toArray(Object[][]::new);
  }

  /** Empty if another connection holds the write lock. */
  private Optional<Result> runOnReference() throws SQLException {
    // Flotilla never compiles against an outdated schema. A failure makes SQLite reload its own.
    assertThatThrownBy(() -> reference.prepareStatement("SELECT * FROM absent"))
        .hasMessageContaining("no such table");
    try (PreparedStatement statement = reference.prepareStatement(sql)) {
      List<List<Object>> rows = statement.execute() ? rows(statement.getResultSet()) : List.of();
      return Optional.of(new Result.Rows(List.of(), rows, 0));
    } catch (SQLiteException e) {
      return e.getResultCode() == SQLiteErrorCode.SQLITE_BUSY
          ? Optional.empty()
          : Optional.of(new Result.Failed(e.getResultCode().name(), e.getMessage()));
    }
  }

  private static List<List<Object>> rows(ResultSet results) throws SQLException {
    List<List<Object>> rows = new ArrayList<>();
    while (results.next()) {
      List<Object> row = new ArrayList<>();
      for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
        Object value = results.getObject(column);
        row.add(value instanceof Integer small ? Long.valueOf(small) : value);
      }
      rows.add(row);
    }
    return rows;
  }
}
