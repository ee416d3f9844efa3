package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Operation.Lookup.Way;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.check.workload.CheckedAccount.Creation;
import dev.flotilla.client.EdgeClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The life of one name: a few generations of create, use and delete. Rivals race for the name, old
 * requests are repeated, and every edge is asked right after each acknowledgement.
 */
final class NameReuse {
  private static final int GENERATIONS = 4;
  private static final int TRANSACTIONS = 4;
  private static final int UPLOAD_ODDS = 12;
  private static final int PAUSE_MILLIS = 400;

  private final Edges edges;
  private final CheckedAccount tenant;
  private final Transactions transactions;
  private final Name name;
  private final PhaseEnd end;

  /** Runs what the name's next step need not wait for, so a stuck edge does not slow the rest. */
  private final Clients onlookers;

  private final List<Runnable> echoes = new ArrayList<>();

  /** A request with an unknown outcome can still take effect, so the name is not used again. */
  private volatile boolean inDoubt;

  NameReuse(
      Edges edges,
      CheckedAccount tenant,
      Transactions transactions,
      Name name,
      PhaseEnd end,
      Clients onlookers) {
    this.edges = edges;
    this.tenant = tenant;
    this.transactions = transactions;
    this.name = name;
    this.end = end;
    this.onlookers = onlookers;
  }

  void run() {
    int generation = 0;
    while (generation < GENERATIONS && !end.passed() && live(generation)) {
      generation++;
    }
  }

  /** Returns whether the name is certainly free again. */
  private boolean live(int generation) {
    AtomicReference<CheckedDatabase> created = new AtomicReference<>();
    race(key -> {
      Creation creation = tenant.create(name, generation, key);
      if (creation.database() != null && created.compareAndSet(null, creation.database())) {
        echoes.add(() -> tenant.create(name, generation, key));
      }
      return creation.exchange();
    });
    CheckedDatabase database = created.get();
    if (database == null || inDoubt) {
      PhaseEnd.dawdle(PAUSE_MILLIS);
      return false;
    }
    boolean uploads = oneIn(UPLOAD_ODDS);
    boolean hasLog =
        uploads
            ? transactions.upload(database, end)
            : end.retry(() -> transactions.migrate(database), done -> done);
    if (!hasLog) {
      return false;
    }
    if (uploads) {
      Exports.export(edges, database); // No other database is too large to leave in one piece.
    }
    use(database);
    AtomicReference<String> deletedBy = new AtomicReference<>();
    transactions.straddle(
        database,
        oneIn(2),
        () ->
            race(key -> {
              RecordedCall deletion = tenant.delete(name, generation, key);
              if (deletion.ok()) {
                deletedBy.set(key);
                onlookers.start(() -> Exports.export(edges, database));
                edges
                    .all()
                    .forEach(edge -> onlookers.start(() -> transactions.read(database, edge)));
              }
              return deletion;
            }));
    String key = deletedBy.get();
    if (key == null) {
      return false;
    }
    echoes.add(() -> tenant.delete(name, generation, key));
    echoes.add(() -> transactions.any(database));
    if (oneIn(2)) {
      PhaseEnd.dawdle(PAUSE_MILLIS);
    }
    return !inDoubt;
  }

  private void use(CheckedDatabase database) {
    for (int i = 0; i < TRANSACTIONS; i++) {
      onlookers.start(() -> transactions.any(database));
      PhaseEnd.dawdle(PAUSE_MILLIS / TRANSACTIONS);
    }
    echoes.get(ThreadLocalRandom.current().nextInt(echoes.size())).run();
    transactions.read(database, edges.any());
    // These race with the delete.
    onlookers.start(() -> transactions.any(database));
    onlookers.start(() -> look(edges.any()));
  }

  /** Sends a request under a new key, and now and then a rival's at the same time. */
  private void race(Function<String, RecordedCall> request) {
    try (Clients rivals = new Clients()) {
      for (int i = oneIn(4) ? 2 : 1; i > 0; i--) {
        rivals.start(() -> settle(request));
      }
    }
  }

  /** Repeats a request until its outcome is known. It may give up while it has only refusals. */
  private void settle(Function<String, RecordedCall> request) {
    String key = CheckedAccount.newKey();
    List<RecordedCall> attempts = new ArrayList<>();
    RecordedCall last =
        end.retry(
            () -> {
              attempts.add(request.apply(key));
              return attempts.getLast();
            },
            attempt ->
                !attempt.inconclusive()
                    || (attempts.stream().noneMatch(RecordedCall::unknown) && oneIn(8)));
    if (!last.ok() && attempts.stream().anyMatch(RecordedCall::unknown)) {
      inDoubt = true;
    }
    edges.all().forEach(edge -> onlookers.start(() -> look(edge)));
  }

  private void look(EdgeClient edge) {
    if (oneIn(10)) {
      tenant.list(edge);
    } else {
      tenant.lookUp(edge, name, oneIn(2) ? Way.QUERY : oneIn(2) ? Way.GET : Way.MINT);
    }
  }

  private static boolean oneIn(int odds) {
    return ThreadLocalRandom.current().nextInt(odds) == 0;
  }
}
