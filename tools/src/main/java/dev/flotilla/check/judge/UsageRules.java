package dev.flotilla.check.judge;

import static java.util.stream.Collectors.groupingBy;

import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Overwrite;
import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.UsageReading;
import dev.flotilla.check.history.RecordedCall;
import dev.flotilla.check.judge.ObjectLog.Claim;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Each reading lies between the writes that are known to have committed 5 s before it and those
 * that can have committed by its end. Audits settle every unknown outcome, so for the readings
 * after them the two bounds meet.
 */
final class UsageRules {
  /** How far counting and enforcement may lag. */
  static final long LAG = 5 * Micros.SECOND;

  private record Counter(
      String name, ToLongFunction<UsageReading> read, ToLongFunction<Transaction> added) {}

  private static final List<Counter> COUNTERS =
      List.of(
          new Counter("writes", UsageReading::writes, _ -> 1),
          new Counter("rows_written", UsageReading::rowsWritten, Transaction::rows));

  /** A tally for each account and for each database. */
  private static final class Tallies {
    private final Map<String, RunningFold> byOwner = new HashMap<>();

    void add(Transaction transaction, long time, long number) {
      of(transaction.name().account()).add(time, number);
      of(transaction.id()).add(time, number);
    }

    RunningFold of(String owner) {
      return byOwner.computeIfAbsent(owner, _ -> RunningFold.sum());
    }
  }

  private UsageRules() {}

  static void exact(Evidence evidence, JudgeVerdict verdict) {
    List<UsageReading> readings = readingsOfKnownWrites(evidence);
    for (Counter counter : COUNTERS) {
      Tallies possible = new Tallies();
      for (ObjectLog log : evidence.logs()) {
        for (Transaction transaction : log.transactions()) {
          if (mayHaveWritten(log, transaction)) {
            possible.add(
                transaction, transaction.start(), counter.added().applyAsLong(transaction));
          }
        }
      }
      Map<String, RunningFold> shown = new HashMap<>();
      for (UsageReading reading : readings) {
        shown
            .computeIfAbsent(owner(reading), _ -> RunningFold.maximum())
            .add(reading.exchange().end(), counter.read().applyAsLong(reading));
      }
      for (UsageReading reading : readings) {
        long count = counter.read().applyAsLong(reading);
        long most = possible.of(owner(reading)).before(reading.exchange().end());
        verdict.expect(count <= most, "%s can be %s at most: %s", counter.name(), most, reading);
        long earlier =
            shown
                .getOrDefault(owner(reading), RunningFold.maximum())
                .before(reading.exchange().start());
        verdict.expect(count >= earlier, "%s fell from %s: %s", counter.name(), earlier, reading);
      }
    }
    sizesMatchAudits(evidence, verdict);
  }

  private static boolean mayHaveWritten(ObjectLog log, Transaction transaction) {
    return log.traceOf(transaction) != null
        || (!transaction.appends().isEmpty()
            && transaction.outcome() == Outcome.UNKNOWN
            && log.audits().isEmpty());
  }

  /** Every database that the account lists is audited, so an orphan shows as one too many. */
  private static void sizesMatchAudits(Evidence evidence, JudgeVerdict verdict) {
    Map<String, List<Audit>> audits =
        evidence.all(Audit.class).stream()
            .filter(audit -> audit.exchange().ok())
            .collect(groupingBy(audit -> audit.name().account()));
    for (UsageReading reading : evidence.all(UsageReading.class)) {
      RecordedCall exchange = reading.exchange();
      List<Audit> all = audits.get(reading.account());
      if (all != null
          && exchange.ok()
          && reading.id().isEmpty()
          && all.getLast().exchange().start() + LAG < exchange.start()
          && evidence.timeline().usagePathWell(exchange, LAG)) {
        long bytes = all.stream().mapToLong(Audit::bytes).sum();
        verdict.expect(
            reading.databases() == all.size() && reading.storageBytes() == bytes,
            "the audits found %s bytes in %s databases: %s",
            bytes,
            all.size(),
            reading);
      }
    }
  }

  static void onTime(Evidence evidence, JudgeVerdict verdict) {
    List<UsageReading> readings = readingsOfKnownWrites(evidence);
    for (Counter counter : COUNTERS) {
      Tallies certain = new Tallies();
      for (ObjectLog log : evidence.logs()) {
        for (Transaction transaction : log.transactions()) {
          Claim trace = log.traceOf(transaction);
          if (trace != null) {
            long known =
                transaction.outcome() == Outcome.COMMITTED ? transaction.end() : trace.end();
            certain.add(transaction, known, counter.added().applyAsLong(transaction));
          }
        }
      }
      for (UsageReading reading : readings) {
        if (evidence.timeline().usagePathWell(reading.exchange(), LAG)) {
          long least = certain.of(owner(reading)).before(reading.exchange().start() - LAG);
          verdict.expect(
              counter.read().applyAsLong(reading) >= least,
              "%s was at least %s more than 5 s before %s",
              counter.name(),
              least,
              reading);
        }
      }
    }
  }

  /** Leaves out the accounts whose writes are not recorded as transactions. */
  private static List<UsageReading> readingsOfKnownWrites(Evidence evidence) {
    Set<String> unknown = new HashSet<>(evidence.limitedAccounts());
    evidence.all(Overwrite.class).forEach(overwrite -> unknown.add(overwrite.name().account()));
    evidence.all(Operation.JobCall.class).forEach(call -> unknown.add(call.account()));
    // QuotaRules judges the readings of these.
    evidence.all(QuotaChange.class).forEach(change -> unknown.add(change.name().account()));
    return evidence.all(UsageReading.class).stream()
        .filter(reading -> reading.exchange().ok() && !unknown.contains(reading.account()))
        .toList();
  }

  private static String owner(UsageReading reading) {
    return reading.id().isEmpty() ? reading.account() : reading.id();
  }
}
