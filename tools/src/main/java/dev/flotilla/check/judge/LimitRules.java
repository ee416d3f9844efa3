package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Micros.NEVER;
import static dev.flotilla.check.judge.UsageRules.LAG;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.LimitProbe;
import dev.flotilla.check.history.Operation.LimitProbe.Action;
import dev.flotilla.check.history.RecordedCall;
import java.util.List;

/** Growth is refused from 5 s after an account goes over its limit until it frees the space. */
final class LimitRules {
  private LimitRules() {}

  static void storageLimits(Evidence evidence, JudgeVerdict verdict) {
    for (String account : evidence.limitedAccounts()) {
      List<LimitProbe> probes =
          evidence.all(LimitProbe.class).stream()
              .filter(probe -> probe.name().account().equals(account))
              .toList();
      RangeMap<Long, Boolean> over = whenOver(probes);
      for (LimitProbe probe : probes) {
        if (probe.action() == Action.GROW || probe.action() == Action.GROW_BY_DELETE) {
          judgeGrowth(probe.exchange(), over, evidence.timeline(), verdict);
        } else if (probe.action() != Action.FILL
            && !evidence.timeline().lackedRoom(probe, probe.exchange())) {
          verdict.expect(!probe.exchange().blocked(), "refused, though it adds nothing: %s", probe);
        }
      }
      for (Create create : evidence.all(Create.class)) {
        if (create.name().account().equals(account)) {
          judgeGrowth(create.exchange(), over, evidence.timeline(), verdict);
        }
      }
    }
  }

  /** Whether the account must be treated as over its limit, at the times when that is certain. */
  private static RangeMap<Long, Boolean> whenOver(List<LimitProbe> probes) {
    RangeMap<Long, Boolean> over = TreeRangeMap.create();
    over.put(Range.closedOpen(0L, NEVER), false);
    for (LimitProbe probe : probes) {
      if (probe.action() == Action.FILL || probe.action() == Action.FREE) {
        RecordedCall exchange = probe.exchange();
        over.remove(Range.closedOpen(exchange.start(), NEVER));
        if (exchange.ok()) {
          over.put(Range.closedOpen(exchange.end() + LAG, NEVER), probe.action() == Action.FILL);
        }
      }
    }
    return over;
  }

  private static void judgeGrowth(
      RecordedCall growth,
      RangeMap<Long, Boolean> over,
      FaultTimeline timeline,
      JudgeVerdict verdict) {
    var period = over.getEntry(growth.start());
    if (period == null
        || !period.getKey().contains(growth.end())
        || !timeline.usagePathWell(growth, LAG)) {
      return;
    }
    if (period.getValue()) {
      verdict.expect(!growth.ok(), "grew more than 5 s after going over the limit: %s", growth);
    } else if (timeline.disksHadRoom(growth)) {
      verdict.expect(!growth.blocked(), "refused, though 5 s under the limit: %s", growth);
    }
  }
}
