package dev.flotilla.check.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Export;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Step;
import dev.flotilla.check.history.RecordedCall;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Downloads a database, as a file or a dump, and opens it with the checker's own SQLite. That goes
 * on record as a read of the log's end too, so the judges of reads hear it.
 */
final class Exports {
  /** SQLite's own default. The driver's is 1 MB, which is less than one row of a dump. */
  private static final String SQL_LIMIT = "?limit_sql_length=1000000000";

  private record Contents(List<Long> log, List<String> damage) {}

  private Exports() {}

  static void export(Edges edges, CheckedDatabase database) {
    boolean dump = ThreadLocalRandom.current().nextBoolean();
    Timed<byte[]> reply =
        Edges.send(
            edges.any(),
            edge -> edges.streaming().download(edge, database, dump ? "dump" : "export"));
    RecordedCall exchange = reply.exchange();
    List<Step> steps = new ArrayList<>();
    if (reply.body() != null) {
      Contents contents = open(reply.body(), dump);
      List<Long> log = contents.log();
      steps.add(new Step(false, log.size(), log.isEmpty() ? 0 : log.getLast()));
      edges.record(
          new Export(exchange, database.id(), log.size(), log.hashCode(), contents.damage()));
    }
    edges.record(
        new Transaction(
            List.of(exchange),
            database.name(),
            database.id(),
            List.of(),
            0,
            steps,
            Transactions.outcomeOf(exchange)));
  }

  private static Contents open(byte[] body, boolean dump) {
    try {
      Path file = Files.write(Files.createTempFile("export", ".db"), dump ? new byte[0] : body);
      try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + file + SQL_LIMIT);
          Statement statement = sqlite.createStatement()) {
        if (dump) {
          statement.executeUpdate(new String(body, UTF_8));
        }
        List<String> damage = column(statement, "PRAGMA integrity_check");
        damage.remove("ok");
        damage.addAll(column(statement, LogSchema.DAMAGED_SLOTS.text()));
        List<String> log = column(statement, LogSchema.WHOLE_LOG.text());
        return new Contents(log.stream().map(Long::valueOf).toList(), damage);
      } catch (SQLException e) {
        return new Contents(List.of(), List.of(e.toString()));
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static List<String> column(Statement statement, String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
