package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Micros.NEVER;
import static dev.flotilla.check.history.Micros.SECOND;

import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.Chore;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Edit;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Lookup;
import dev.flotilla.check.history.Operation.Move;
import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.UsageReading;
import dev.flotilla.check.history.Operation.View;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The fleet answers, and in time, unless a fault excuses it. */
final class LivenessRules {
  private static final long MANAGEMENT_DEADLINE = 3 * SECOND;

  /** A request's limit of 30 s running time, and the search for a leader. */
  private static final long HUNG = 35 * SECOND;

  /** A query this slow has waited for something. A write may wait for another's lock. */
  private static final long SLOW_READ = 3 * SECOND;

  /** Of each kind of operation, one in this many must succeed. */
  private static final int LEAST_SHARE = 10;

  /** The same for reads, without those that rightly find a deleted database gone. */
  private static final int LEAST_SHARE_OF_READS = 4;

  private static final int LEAST_SUCCESSES = 5;

  private LivenessRules() {}

  static void available(Evidence evidence, JudgeVerdict verdict) {
    FaultTimeline timeline = evidence.timeline();
    for (Operation operation : evidence.all(Operation.class)) {
      for (RecordedCall exchange : operation.exchanges()) {
        if (isSpared(operation, exchange, evidence)
            && timeline.centreWell(exchange)
            && (timeline.disksHadRoom(exchange) || !needsRoom(operation))) {
          verdict.expect(
              served(operation, exchange, evidence),
              "with nothing broken that it needs: %s",
              operation);
        }
      }
    }
  }

  /** Everything but a create or a delete works, and no read waits. */
  static void availableWithoutCentre(Evidence evidence, JudgeVerdict verdict) {
    FaultTimeline timeline = evidence.timeline();
    for (Operation operation : evidence.all(Operation.class)) {
      if (isManagement(operation)
          || operation instanceof Chore
          || operation instanceof Move
          || operation instanceof Edit
          || operation instanceof Change
          || operation instanceof QuotaChange) {
        continue;
      }
      boolean reads =
          operation instanceof Lookup
              || operation instanceof View
              || (operation instanceof Transaction transaction && transaction.appends().isEmpty());
      for (RecordedCall exchange : operation.exchanges()) {
        if (isSpared(operation, exchange, evidence) && !timeline.centreWell(exchange)) {
          verdict.expect(
              served(operation, exchange, evidence) && !(reads && exchange.micros() > SLOW_READ),
              "with only the centre broken: %s",
              operation);
        }
      }
    }
  }

  /** Whether no fault of the sites can have touched the call. */
  private static boolean isSpared(Operation operation, RecordedCall exchange, Evidence evidence) {
    return evidence.timeline().sitesWell(exchange) || evidence.reach().spares(operation, exchange);
  }

  /**
   * The workload holds locks briefly, so a writer that gives up waiting for one was let down. A
   * database refuses queries while a file is being uploaded to it.
   */
  private static boolean served(Operation operation, RecordedCall exchange, Evidence evidence) {
    if (exchange.turnedAway()
        && operation instanceof Lookup lookup
        && lookup.way() == Lookup.Way.QUERY) {
      return evidence.uploadsTo(lookup.name()).stream()
          .anyMatch(upload -> upload.start() < exchange.end() && exchange.start() < upload.end());
    }
    if (operation instanceof QuotaWrite && exchange.overQuota()) {
      // That is the answer which the write is there to get, and QuotaRules judges it.
      return true;
    }
    return !exchange.inconclusive() && !exchange.code().equals("SQLITE_BUSY");
  }

  static void managementDeadline(Evidence evidence, JudgeVerdict verdict) {
    for (Operation.Call call : evidence.all(Operation.Call.class)) {
      if (isManagement(call) && evidence.timeline().edgeRan(call.exchange())) {
        verdict.expect(call.exchange().micros() <= MANAGEMENT_DEADLINE, "over 3 s: %s", call);
      }
    }
  }

  /** These get 503 from full disks. A write gets an answer, though it may be a refusal. */
  private static boolean needsRoom(Operation operation) {
    return operation instanceof Create || operation instanceof Chore || operation instanceof Move;
  }

  private static boolean isManagement(Operation operation) {
    return operation instanceof Create
        || operation instanceof Delete
        || (operation instanceof SettingProbe probe && probe.deletes());
  }

  static void noHungCall(Evidence evidence, JudgeVerdict verdict) {
    for (Operation operation : evidence.all(Operation.class)) {
      for (RecordedCall exchange : operation.exchanges()) {
        if (evidence.timeline().edgeRan(exchange)) {
          verdict.expect(exchange.micros() <= HUNG, "hung: %s", operation);
        }
      }
    }
  }

  /** A fleet that refuses everything breaks no other promise, and must not pass. */
  static void progress(Evidence evidence, JudgeVerdict verdict) {
    Set<String> audited =
        evidence.all(Audit.class).stream()
            .filter(audit -> audit.exchange().ok())
            .map(Audit::id)
            .collect(Collectors.toSet());
    for (Life life : evidence.lives().all()) {
      if (life.earliestDeath() == NEVER) {
        verdict.expect(audited.containsAll(life.ids()), "%s could not be read at the end", life);
      }
    }
    List<Transaction> transactions = evidence.all(Transaction.class);
    enoughSucceeded(
        "writes",
        committed(transactions.stream().filter(it -> !it.appends().isEmpty())),
        LEAST_SHARE,
        verdict);
    enoughSucceeded(
        "reads",
        committed(
            transactions.stream()
                .filter(it -> it.appends().isEmpty() && !isRightlyNotFound(it, evidence))),
        LEAST_SHARE_OF_READS,
        verdict);
    for (Class<? extends Operation.Call> kind :
        List.of(
            Create.class,
            Delete.class,
            Lookup.class,
            Listing.class,
            UsageReading.class,
            LimitProbe.class)) {
      enoughSucceeded(
          kind.getSimpleName() + " calls",
          evidence.all(kind).stream().map(call -> call.exchange().ok()).toList(),
          LEAST_SHARE,
          verdict);
    }
  }

  private static List<Boolean> committed(Stream<Transaction> transactions) {
    return transactions.map(it -> it.outcome() == Outcome.COMMITTED).toList();
  }

  /** Each edge is asked for each deleted database, so these grow with the fleet. */
  private static boolean isRightlyNotFound(Transaction read, Evidence evidence) {
    Life life = evidence.lives().withId(read.id());
    RecordedCall call = read.exchanges().getFirst();
    return life != null && life.surelyDeadBefore(call) && call.notFound();
  }

  /** The other judges say nothing of moves unless some came to an end. */
  static void moves(Evidence evidence, JudgeVerdict verdict) {
    List<Move> moves = evidence.all(Move.class);
    moves.stream()
        .filter(Move::arrived)
        .forEach(move -> verdict.expect(move.calledOff().isEmpty(), "arrived, yet %s", move));
    if (moves.size() > LEAST_SHARE * LEAST_SUCCESSES) {
      verdict.expect(moves.stream().anyMatch(Move::arrived), "no database arrived");
    }
  }

  private static void enoughSucceeded(
      String what, List<Boolean> outcomes, int leastShare, JudgeVerdict verdict) {
    long successes = outcomes.stream().filter(success -> success).count();
    verdict.expect(
        successes >= Math.max(LEAST_SUCCESSES, outcomes.size() / leastShare),
        "only %s of %s %s succeeded",
        successes,
        outcomes.size(),
        what);
  }
}
