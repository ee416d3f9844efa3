package dev.flotilla.host;

import dev.flotilla.host.history.Reclaimer;
import dev.flotilla.host.state.Totals;
import dev.flotilla.runtime.Loop;
import dev.flotilla.usage.Meter;
import dev.flotilla.wire.usage.Total;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives a leader's changed totals to those who watch them, once for all the commits of a moment.
 */
final class TotalReports {
  private static final Duration DELAY = Duration.ofMillis(100);

  private final Loop loop;
  private final Meter meter;
  private final Reclaimer reclaimer;
  private final List<Totals.Running> changed = new ArrayList<>();

  TotalReports(Loop loop, Meter meter, Reclaimer reclaimer) {
    this.reclaimer = reclaimer;
    this.loop = loop;
    this.meter = meter;
  }

  void onChanged(Totals.Running total) {
    if (!total.unreported) {
      total.unreported = true;
      changed.add(total);
      if (changed.size() == 1) {
        loop.schedule(DELAY, this::flush);
      }
    }
  }

  void report(Total total) {
    meter.record(total);
    reclaimer.onTotal(total);
  }

  /** Totals are committed, so this may outlive the term. */
  private void flush() {
    for (Totals.Running total : changed) {
      total.unreported = false;
      report(total.toTotal());
    }
    changed.clear();
  }
}
