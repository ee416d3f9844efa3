package dev.flotilla.check.workload;

import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.RefusedRestore;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Step;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.check.workload.CheckedAccount.Creation;
import dev.flotilla.client.EdgeClient;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Branches, of which a few stay for the audit, to show that they kept the pages they shared. */
final class Brancher {
  private static final int CHAIN = 40;

  /** Half as many again as make a snapshot a template. */
  private static final int LITTER = 24;

  private static final int TRANSACTIONS = 6;
  private static final int PAUSE_MILLIS = 400;
  private static final int RESTORE_ODDS = 3;
  private static final long RESTORE_REACH = 2 * Micros.SECOND;

  private final Edges edges;
  private final CheckedAccount tenant;
  private final Transactions transactions;

  /** By then the lasting databases had their tables, on any leader's clock. */
  private final long tablesMade = Micros.now() + Micros.SECOND;

  Brancher(Edges edges, CheckedAccount tenant, Transactions transactions) {
    this.edges = edges;
    this.tenant = tenant;
    this.transactions = transactions;
  }

  /**
   * Each branch comes from the one before, which is written to and then deleted. A chain starts at
   * a busy database. Some links are restores, from a moment of the last few seconds.
   */
  void chains(Supplier<CheckedDatabase> roots, PhaseEnd end) {
    CheckedDatabase tip = null;
    for (int i = 0; !end.passed(); i++) {
      CheckedDatabase source = tip == null || i % CHAIN == 0 ? roots.get() : tip;
      boolean disposable = source.equals(tip);
      tip = branch(edges::any, "branch-" + i, source, momentOf(source), end);
      for (int j = 0; j < TRANSACTIONS; j++) {
        transactions.any(tip != null && j % 2 == 0 ? tip : source);
        PhaseEnd.dawdle(PAUSE_MILLIS);
      }
      if (disposable) {
        tenant.delete(source, end);
      }
    }
  }

  /** One edge branches a commit until it has been copied to other shards, and then the next. */
  void litters(CheckedDatabase template, PhaseEnd end) {
    for (int litter = 0; !end.passed(); litter++) {
      EdgeClient edge = edges.any();
      for (int i = 1; i <= LITTER && !end.passed(); i++) {
        if (i == LITTER) {
          transactions.migrate(template);
        }
        CheckedDatabase branch =
            branch(() -> edge, "copy-%s-%s".formatted(litter, i), template, Micros.NEVER, end);
        if (branch != null) {
          transactions.any(branch);
          if (i != LITTER - 1) {
            tenant.delete(branch, end);
          }
        }
        PhaseEnd.dawdle(2 * PAUSE_MILLIS);
      }
    }
  }

  /** A recent time within the source's history, or {@code NEVER} for the present. */
  private long momentOf(CheckedDatabase source) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    if (random.nextInt(RESTORE_ODDS) > 0) {
      return Micros.NEVER;
    }
    long earliest = Math.max(tablesMade, tenant.historyFrom(source));
    long now = Micros.now();
    return earliest < now ? Math.max(earliest, now - random.nextLong(RESTORE_REACH)) : Micros.NEVER;
  }

  /** It outlasts the run if it must, because an audit cannot judge a branch of unknown origin. */
  private @Nullable CheckedDatabase branch(
      Supplier<EdgeClient> via, String database, CheckedDatabase source, long time, PhaseEnd end) {
    Name name = tenant.name(database);
    PhaseEnd patience = end.plus(CheckRun.PATIENCE);
    String key = CheckedAccount.newKey();
    long requested = Micros.now();
    Creation creation =
        patience.retry(
            () -> tenant.branch(via.get(), name, key, source, time),
            done -> !done.exchange().inconclusive());
    CheckedDatabase branch = creation.database();
    if (branch == null) {
      if (time != Micros.NEVER && !creation.exchange().inconclusive()) {
        edges.record(new RefusedRestore(creation.exchange(), source.id()));
      }
      return null;
    }
    RecordedCall read =
        patience.retry(
            () -> {
              Transaction first = transactions.peek(branch);
              return edges
                  .record(
                      new Branch(
                          first.exchanges().getFirst(),
                          name,
                          branch.id(),
                          source.id(),
                          time,
                          requested,
                          creation.exchange().end(),
                          first.steps().stream().findFirst().orElse(new Step(false, 0, 0))))
                  .exchange();
            },
            done -> !done.inconclusive());
    return read.ok() ? branch : null;
  }
}
