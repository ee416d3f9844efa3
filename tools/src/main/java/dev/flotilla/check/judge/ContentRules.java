package dev.flotilla.check.judge;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Overwrite;
import dev.flotilla.check.history.Operation.Resumption;
import dev.flotilla.check.history.Operation.Sight;
import dev.flotilla.check.history.RecordedCall;
import java.util.HashSet;
import java.util.Set;

/** What a database holds after a restore, and a stream after a pause. Each has one client. */
final class ContentRules {
  private ContentRules() {}

  static void restoresInPlace(Evidence evidence, JudgeVerdict verdict) {
    SetMultimap<String, Long> possible = HashMultimap.create();
    Set<String> inDoubt = new HashSet<>();
    for (Operation operation : evidence.all(Operation.class)) {
      if (operation instanceof Overwrite overwrite) {
        RecordedCall exchange = overwrite.exchange();
        if (exchange.ok()) {
          possible.removeAll(overwrite.id());
          inDoubt.remove(overwrite.id());
        }
        if (exchange.ok() || exchange.unknown()) {
          possible.put(overwrite.id(), overwrite.stamp());
          if (trustsWrongClock(overwrite, evidence)) {
            inDoubt.add(overwrite.id());
          }
        }
      } else if (operation instanceof Sight sight
          && sight.exchange().ok()
          && !inDoubt.contains(sight.id())) {
        Set<Long> stamps = possible.get(sight.id());
        verdict.expect(sight.whole(), "a mixture of contents: %s", sight);
        verdict.expect(stamps.contains(sight.stamp()), "not one of %s: %s", stamps, sight);
      }
    }
  }

  static boolean trustsWrongClock(Overwrite overwrite, Evidence evidence) {
    return overwrite.means() == Overwrite.Means.RESTORE_OF_PAST
        && !evidence.clocksRight(overwrite.id(), overwrite.exchange().end());
  }

  static void streams(Evidence evidence, JudgeVerdict verdict) {
    for (Resumption resumption : evidence.all(Resumption.class)) {
      RecordedCall exchange = resumption.exchange();
      if (exchange.ok()) {
        verdict.expect(resumption.same(), "it went on, but changed: %s", resumption);
      } else if (!exchange.inconclusive() && !resumption.temporary()) {
        verdict.expect(false, "it had nothing to lose, yet ended: %s", resumption);
      }
    }
  }
}
