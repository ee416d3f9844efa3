package dev.flotilla.check.judge;

import static dev.flotilla.check.judge.UsageRules.LAG;
import static java.time.ZoneOffset.UTC;

import com.google.common.collect.Streams;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.QuotaChange;
import dev.flotilla.check.history.Operation.QuotaRead;
import dev.flotilla.check.history.Operation.QuotaWrite;
import dev.flotilla.check.history.Operation.UsageReading;
import dev.flotilla.check.history.RecordedCall;
import java.time.LocalDate;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/**
 * Writes are refused from 5 s after a quota is reached until it is raised, and at no other time. A
 * refused write changes nothing.
 */
final class QuotaRules {
  private final FaultTimeline timeline;
  private final List<QuotaChange> changes;
  private final List<RecordedCall> writes;

  private QuotaRules(Evidence evidence, Name name) {
    this.timeline = evidence.timeline();
    this.changes =
        evidence.all(QuotaChange.class).stream()
            .filter(it -> it.name().equals(name) && mayHaveApplied(it.exchange()))
            .toList();
    this.writes =
        evidence.all(QuotaWrite.class).stream()
            .filter(it -> it.name().equals(name))
            .map(QuotaWrite::exchange)
            .toList();
  }

  static void quotas(Evidence evidence, JudgeVerdict verdict) {
    for (Name name :
        evidence.all(QuotaChange.class).stream().map(QuotaChange::name).distinct().toList()) {
      QuotaRules rules = new QuotaRules(evidence, name);
      rules.writes.forEach(write -> rules.judgeWrite(write, verdict));
      evidence.all(QuotaRead.class).stream()
          .filter(read -> read.name().equals(name) && read.exchange().ok())
          .forEach(read -> rules.judgeRead(read, verdict));
      evidence.all(UsageReading.class).stream()
          .filter(usage -> usage.account().equals(name.account()) && usage.exchange().ok())
          .forEach(usage -> rules.judgeUsage(usage, verdict));
    }
    for (Operation operation : evidence.all(Operation.class)) {
      if (operation.exchanges().stream().anyMatch(RecordedCall::overQuota)) {
        verdict.expect(
            operation instanceof QuotaWrite, "refused, though no quota forbids it: %s", operation);
      }
    }
  }

  private void judgeWrite(RecordedCall write, JudgeVerdict verdict) {
    // A fault can keep a host from hearing of any change, so it may then go by any earlier quota.
    boolean isWell = timeline.usagePathWell(write, LAG);
    LongSummaryStatistics quotas = possibleQuotas(isWell ? write.start() - LAG : 0, write.end());
    if (write.overQuota()) {
      verdict.expect(
          mostRows(write.end()) >= quotas.getMin(),
          "refused, though under the quota of %s: %s",
          quotas.getMin(),
          write);
    } else if (write.ok() && isWell && settled(write.start() - LAG).isPresent()) {
      long rows = leastRows(monthStart(write.end() + LAG) + LAG, write.start() - LAG);
      verdict.expect(
          rows < quotas.getMax(),
          "wrote more than 5 s after reaching the quota of %s: %s",
          quotas.getMax(),
          write);
    }
  }

  private void judgeRead(QuotaRead read, JudgeVerdict verdict) {
    long least = leastRows(0, read.exchange().start());
    long most = mostRows(read.exchange().end());
    verdict.expect(
        least <= read.rows() && read.rows() <= most,
        "there must be from %s to %s rows: %s",
        least,
        most,
        read);
  }

  private void judgeUsage(UsageReading usage, JudgeVerdict verdict) {
    RecordedCall call = usage.exchange();
    long least = timeline.usagePathWell(call, LAG) ? leastRows(0, call.start() - LAG) : 0;
    long most = mostRows(call.end());
    verdict.expect(
        least <= usage.rowsWritten() && usage.rowsWritten() <= most,
        "from %s to %s rows must be counted: %s",
        least,
        most,
        usage);
  }

  /** The last change that was acknowledged by then. */
  private Optional<QuotaChange> settled(long time) {
    return Streams.findLast(
        changes.stream().filter(it -> it.exchange().ok() && it.exchange().end() <= time));
  }

  /**
   * A change with an unknown outcome can overtake later ones until the faults that may hold it back
   * are over.
   */
  private LongSummaryStatistics possibleQuotas(long from, long until) {
    long since = settled(from).map(it -> it.exchange().start()).orElse(0L);
    return changes.stream()
        .filter(it -> it.exchange().start() <= until)
        .filter(it ->
            it.exchange().start() >= since
                || (it.exchange().unknown() && timeline.nextWell(it.exchange().end()) >= since))
        .mapToLong(QuotaChange::rows)
        .summaryStatistics();
  }

  private long leastRows(long from, long until) {
    return writes.stream().filter(it -> it.ok() && from <= it.start() && it.end() <= until).count();
  }

  private long mostRows(long time) {
    return writes.stream().filter(it -> mayHaveApplied(it) && it.start() <= time).count();
  }

  private static boolean mayHaveApplied(RecordedCall call) {
    return call.ok() || call.unknown();
  }

  private static long monthStart(long time) {
    return Micros.of(
        LocalDate.ofInstant(Micros.toInstant(time), UTC)
            .withDayOfMonth(1)
            .atStartOfDay()
            .toInstant(UTC));
  }
}
