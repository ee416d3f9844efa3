package dev.flotilla.check.judge;

import static dev.flotilla.check.history.Micros.NEVER;
import static dev.flotilla.check.judge.UsageRules.LAG;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.flotilla.check.history.Operation.Change;
import dev.flotilla.check.history.Operation.Setting;
import dev.flotilla.check.history.Operation.SettingProbe;
import dev.flotilla.check.history.RecordedCall;

/**
 * A database's setting holds from its acknowledgement, whatever is broken, and an account's limit
 * within 5 s. A change that was refused changes nothing.
 */
final class SettingRules {
  private SettingRules() {}

  static void settings(Evidence evidence, JudgeVerdict verdict) {
    for (Setting setting : Setting.values()) {
      boolean lags = setting == Setting.STORAGE_LIMIT;
      RangeMap<Long, Boolean> on = whenOn(evidence, setting, lags ? LAG : 0);
      for (SettingProbe probe : evidence.all(SettingProbe.class)) {
        RecordedCall exchange = probe.exchange();
        var period = on.getEntry(exchange.start());
        if (probe.setting() == setting
            && period != null
            && period.getKey().contains(exchange.end())
            && (!lags || evidence.timeline().usagePathWell(exchange, LAG))) {
          if (period.getValue()) {
            verdict.expect(!exchange.ok(), "allowed, though the setting is on: %s", probe);
          } else if (!evidence.timeline().lackedRoom(probe, exchange)) {
            verdict.expect(!exchange.blocked(), "refused, though the setting is off: %s", probe);
          }
        }
      }
    }
  }

  /**
   * The setting, at the times when it is certain. A change with an unknown outcome can overtake
   * later ones until the faults that may hold it back are over.
   */
  private static RangeMap<Long, Boolean> whenOn(Evidence evidence, Setting setting, long lag) {
    RangeMap<Long, Boolean> on = TreeRangeMap.create();
    long[] inDoubtUntil = new long[2];
    for (Change change : evidence.all(Change.class)) {
      RecordedCall exchange = change.exchange();
      if (change.setting() != setting || !(exchange.ok() || exchange.unknown())) {
        continue;
      }
      int value = change.on() ? 1 : 0;
      if (exchange.unknown()) {
        inDoubtUntil[value] = evidence.timeline().nextWell(exchange.end());
      }
      if (!Boolean.valueOf(change.on()).equals(on.get(NEVER - 1))) {
        on.remove(Range.closedOpen(exchange.start(), NEVER));
      }
      if (exchange.ok() && inDoubtUntil[1 - value] < exchange.start()) {
        on.putCoalescing(Range.closedOpen(exchange.end() + lag, NEVER), change.on());
      }
    }
    return on;
  }
}
