package dev.flotilla.check.workload;

import static java.util.Objects.requireNonNull;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.call.Edges.Timed;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.client.Answer;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Sql;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Ends a run: reads every database that is left, and then the usage that must match them. */
final class FinalAudit {
  /** A little more than usage may lag. */
  private static final Duration SETTLE = Duration.ofMillis(5_200);

  private static final List<Sql> FILE =
      List.of(
          Sql.of("PRAGMA page_count"),
          Sql.of("PRAGMA freelist_count"),
          Sql.of("PRAGMA page_size"),
          Sql.of("PRAGMA integrity_check"));

  private final Edges edges;
  private final PhaseEnd deadline;

  FinalAudit(Edges edges, PhaseEnd deadline) {
    this.edges = edges;
    this.deadline = deadline;
  }

  void audit(CheckedAccount tenant) {
    Listing listing = deadline.retry(() -> tenant.list(edges.any()), done -> done.exchange().ok());
    try (Clients clients = new Clients()) {
      listing
          .ids()
          .forEach((name, id) -> clients.start(() -> insist(tenant.byName(tenant.name(name), id))));
    }
    PhaseEnd.sleep(SETTLE);
    for (EdgeClient edge : edges.all()) {
      tenant.list(edge);
      deadline.retry(() -> tenant.readUsage(edge), done -> done.exchange().ok());
    }
    deadline.retry(() -> tenant.readUsageOfAllDatabases(edges.any()), done -> done.exchange().ok());
  }

  private void insist(CheckedDatabase database) {
    deadline.retry(() -> edges.record(audit(database)), done -> !done.exchange().inconclusive());
  }

  private Audit audit(CheckedDatabase database) {
    Timed<Answer> reply = read(database, List.of(LogSchema.HAS_LOG));
    boolean hasLog = reply.exchange().ok() && number(reply, 0) > 0;
    if (reply.exchange().ok()) {
      List<Sql> statements = new ArrayList<>(FILE);
      if (hasLog) {
        statements.addAll(List.of(LogSchema.DAMAGED_SLOTS, LogSchema.WHOLE_LOG));
      }
      reply = read(database, statements);
    }
    if (!reply.exchange().ok()) {
      return new Audit(reply.exchange(), database.name(), database.id(), List.of(), List.of(), 0);
    }
    List<String> damage = new ArrayList<>(column(reply, 3, String.class));
    damage.remove("ok");
    if (hasLog) {
      damage.addAll(column(reply, 4, String.class));
    }
    return new Audit(
        reply.exchange(),
        database.name(),
        database.id(),
        hasLog ? column(reply, 5, Long.class) : List.of(),
        damage,
        (number(reply, 0) - number(reply, 1)) * number(reply, 2));
  }

  private Timed<Answer> read(CheckedDatabase database, List<Sql> statements) {
    return Edges.send(
        edges.any(), edge -> database.at(edge).stream(null, statements, /* close= */ true));
  }

  private static long number(Timed<Answer> reply, int statement) {
    return column(reply, statement, Long.class).getFirst();
  }

  private static <T> List<T> column(Timed<Answer> reply, int statement, Class<T> type) {
    return requireNonNull(reply.body()).rows(statement).rows().stream()
        .map(row -> type.cast(requireNonNull(row.getFirst())))
        .toList();
  }
}
