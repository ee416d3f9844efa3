package dev.flotilla.check.judge;

import static java.util.Objects.requireNonNull;

import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Branch;
import dev.flotilla.check.history.Operation.Export;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.Operation.Transaction.Outcome;
import dev.flotilla.check.history.Operation.Transaction.Step;
import dev.flotilla.check.judge.ObjectLog.Claim;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Within one database. The log's positions are the only serial order that could explain a record,
 * so it is enough to check that everybody agrees on them, that they agree with real time, and that
 * each transaction is whole.
 */
final class TransactionRules {
  /** How far the checker's wall clock may be from a leader's. */
  private static final long SKEW = Micros.SECOND / 5;

  private TransactionRules() {}

  static void linearizable(Evidence evidence, JudgeVerdict verdict) {
    for (ObjectLog log : evidence.logs()) {
      oneOrder(log, verdict);
      realTimeOrder(log, verdict);
    }
  }

  private static void oneOrder(ObjectLog log, JudgeVerdict verdict) {
    for (Claim claim : log.claims()) {
      Claim there = requireNonNull(log.at(claim.position()));
      verdict.expect(
          there.value() == claim.value(),
          "%s: two values at one position, so a write was lost: %s and %s",
          log.name(),
          claim,
          there);
      Claim same = requireNonNull(log.find(claim.value()));
      verdict.expect(
          same.position() == claim.position(),
          "%s: one value at two positions: %s and %s",
          log.name(),
          claim,
          same);
      verdict.expect(
          log.writerOf(claim.value()) != null,
          "%s: a value that nobody wrote to this object: %s",
          log.name(),
          claim);
    }
  }

  /** Nothing starts from a shorter log than some client had already been shown. */
  private static void realTimeOrder(ObjectLog log, JudgeVerdict verdict) {
    RunningFold shown = log.lengthShown();
    for (Transaction transaction : log.transactions()) {
      long known = shown.before(transaction.start());
      if (!transaction.steps().isEmpty()) {
        Step first = transaction.steps().getFirst();
        verdict.expect(
            first.position() - (first.appended() ? 1 : 0) >= known,
            "%s: position %s had been seen before %s",
            log.name(),
            known,
            transaction);
      }
      Claim trace = log.traceOf(transaction);
      if (trace != null) {
        verdict.expect(
            trace.position() > known,
            "%s: position %s had been seen before the write of %s began",
            log.name(),
            known,
            trace);
      }
    }
    for (Audit audit : log.audits()) {
      long known = shown.before(audit.exchange().start());
      verdict.expect(
          audit.log().size() >= known,
          "%s: position %s had been seen, but the log ends at %s: %s",
          log.name(),
          known,
          audit.log().size(),
          audit.exchange());
    }
  }

  static void serializable(Evidence evidence, JudgeVerdict verdict) {
    for (ObjectLog log : evidence.logs()) {
      for (Transaction transaction : log.transactions()) {
        ranAlone(log, transaction, verdict);
        allOrNothing(log, transaction, verdict);
      }
    }
  }

  /** It saw only whole transactions, and none that came between its own statements. */
  private static void ranAlone(ObjectLog log, Transaction transaction, JudgeVerdict verdict) {
    Step previous = null;
    for (Step step : transaction.steps()) {
      if (previous != null) {
        verdict.expect(
            step.appended()
                ? step.position() == previous.position() + 1
                : step.position() == previous.position() && step.value() == previous.value(),
            "%s: the log changed between the statements of %s",
            log.name(),
            transaction);
      }
      previous = step;
      Transaction writer = log.writerOf(step.value());
      if (writer != null && !transaction.appends().contains(step.value())) {
        verdict.expect(
            writer.appends().getLast() == step.value(),
            "%s: %s saw half of %s",
            log.name(),
            transaction,
            writer);
      }
    }
  }

  private static void allOrNothing(ObjectLog log, Transaction transaction, JudgeVerdict verdict) {
    Claim trace = log.traceOf(transaction);
    if (trace == null) {
      return;
    }
    verdict.expect(
        transaction.outcome() != Outcome.ABORTED,
        "%s: %s shows a write of the aborted %s",
        log.name(),
        trace,
        transaction);
    List<Long> appends = transaction.appends();
    long first = trace.position() - appends.indexOf(trace.value());
    for (int i = 0; i < appends.size(); i++) {
      Claim there = log.at(first + i);
      // Only an audit shows every position.
      verdict.expect(
          there == null ? log.audits().isEmpty() : there.value() == appends.get(i),
          "%s: the log has only a part of %s",
          log.name(),
          transaction);
    }
    for (Step step : transaction.steps()) {
      if (step.appended()) {
        verdict.expect(
            step.position() == first + appends.indexOf(step.value()),
            "%s: %s is not where it was written by %s",
            log.name(),
            trace,
            transaction);
      }
    }
  }

  /** A branch is a read of its source. The other judges then see that the two go their own ways. */
  static void branches(Evidence evidence, JudgeVerdict verdict) {
    for (ObjectLog source : evidence.logs()) {
      RunningFold shown = source.lengthShown();
      for (Branch branch : source.branches()) {
        Step last = branch.last();
        Transaction writer = source.ownerOf(last.position()).writerOf(last.value());
        verdict.expect(
            writer != null && writer.appends().getLast() == last.value(),
            "it does not end with a whole transaction of its source's: %s",
            branch);
        if (branch.restoredTo() == Micros.NEVER) {
          long known = shown.before(branch.requested());
          verdict.expect(
              last.position() >= known, "position %s had been seen before %s", known, branch);
        }
      }
    }
  }

  /**
   * A restore has what was acknowledged before its time, and nothing that was sent after it. A
   * database's commit times never go back, so one wrong clock in its past excuses both.
   */
  static void restores(Evidence evidence, JudgeVerdict verdict) {
    for (ObjectLog source : evidence.logs()) {
      RunningFold shown = source.lengthShown();
      for (Branch branch : source.branches()) {
        long time = branch.restoredTo();
        if (time == Micros.NEVER
            || !evidence.clocksRight(branch.sourceId(), branch.acknowledged())) {
          continue;
        }
        Step last = branch.last();
        long known = shown.before(time - SKEW);
        verdict.expect(
            last.position() >= known, "position %s had been seen by the time of %s", known, branch);
        Transaction writer = source.writerOf(last.value());
        if (writer != null) {
          verdict.expect(writer.start() <= time + SKEW, "%s has the later %s", branch, writer);
        }
      }
    }
  }

  /** An export is sound, and its log is the beginning of the one that the audit found. */
  static void exports(Evidence evidence, JudgeVerdict verdict) {
    Map<String, List<Long>> audited = new HashMap<>();
    // An audit that failed found no log. The judge of progress objects to that.
    evidence.all(Audit.class).stream()
        .filter(audit -> audit.exchange().ok())
        .forEach(audit -> audited.put(audit.id(), audit.log()));
    for (Export export : evidence.all(Export.class)) {
      verdict.expect(export.damage().isEmpty(), "damaged: %s", export);
      List<Long> log = audited.get(export.id());
      if (log != null) {
        verdict.expect(
            export.logLength() <= log.size()
                && log.subList(0, export.logLength()).hashCode() == export.logHash(),
            "its log is not the database's: %s",
            export);
      }
    }
  }

  static void intact(Evidence evidence, JudgeVerdict verdict) {
    for (ObjectLog log : evidence.logs()) {
      for (Audit audit : log.audits()) {
        verdict.expect(audit.damage().isEmpty(), "%s is damaged: %s", log.name(), audit.damage());
      }
    }
  }
}
