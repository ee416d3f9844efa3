package dev.flotilla.bench.scenario;

import dev.flotilla.client.DatabaseClient;
import dev.flotilla.sql.RandomSql;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random statements on several pairs of twins, in an order that a seed decides. */
final class Interleaving {
  private final RandomGenerator random;
  private final RandomSql sql;
  private final List<DatabaseClient> edges;
  private final Path file;
  private final List<Twins> streams = new ArrayList<>();

  /** The stream that has the write lock, and the one whose statement waits for it. */
  private Twins writer;

  private Twins queued;
  private int queuedSoFar;

  /** Opens a stream through each of the edges. */
  Interleaving(RandomGenerator random, List<DatabaseClient> edges, Path file) throws SQLException {
    this.random = random;
    this.sql = new RandomSql(random);
    this.edges = edges;
    this.file = file;
    for (DatabaseClient edge : edges) {
      streams.add(new Twins(edge, file));
    }
  }

  /** It ends with no statement queued, and perhaps with transactions open. */
  Interleaving run(int steps) throws SQLException {
    try (Connection probe = Twins.open(file)) {
      for (int step = 0; step < steps || queued != null; step++) {
        int position = random.nextInt(streams.size());
        if (streams.get(position) != queued) {
          act(position);
          noteLock(probe, streams.get(position));
        }
        if (queued != null && queued.resume()) {
          noteLock(probe, queued);
          queued = null;
        }
      }
    }
    return this;
  }

  int statementsQueued() {
    return queuedSoFar;
  }

  void close() throws SQLException {
    for (Twins stream : streams) {
      stream.close();
    }
  }

  void assertAfterLeaderChange() throws SQLException {
    for (Twins stream : streams) {
      stream.assertAfterLeaderChange();
    }
  }

  private void act(int position) throws SQLException {
    Twins stream = streams.get(position);
    if (random.nextInt(40) == 0) {
      stream.close();
      streams.set(position, new Twins(edges.get(position), file));
      return;
    }
    boolean inTransaction = stream.inTransaction();
    String next = sql.next(inTransaction);
    if (next.equals("COMMIT") && stream == writer) {
      // A commit that changes nothing makes other snapshots stale in SQLite, but not in Flotilla.
      stream.run("UPDATE tick SET n = n + 1", false);
    }
    // With two in the queue, the network would decide their order.
    if (!stream.run(next, queued == null) && queued == null) {
      queued = stream;
      queuedSoFar++;
    }
    for (String sequel : RandomSql.sequelsOf(next, inTransaction)) {
      stream.run(sequel, false);
    }
  }

  private void noteLock(Connection probe, Twins lastToRun) {
    if (Twins.canBegin(probe, "BEGIN IMMEDIATE")) {
      writer = null;
    } else if (writer == null) {
      writer = lastToRun;
    }
  }
}
