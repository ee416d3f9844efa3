package dev.flotilla.control.commands;

import static java.util.Comparator.naturalOrder;

import com.google.common.collect.Comparators;
import com.google.protobuf.Empty;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.pages.VolumeState;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The time at which a database is born. No commit is dated before that, so it must not be ahead of
 * the hosts' clocks, or the commits until then could not be told apart.
 */
public final class BirthClock {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final Epoch epoch;
  private long aheadMillis;

  public BirthClock(Epoch epoch) {
    this.epoch = epoch;
  }

  public void start() {
    long own = epoch.context.loop().wallMillis();
    List<Long> readings = new ArrayList<>();
    List<CompletableFuture<Void>> calls =
        epoch.context.topology().active(Role.HOST).stream()
            .limit(Shards.MEMBERS)
            .map(host ->
                epoch
                    .context
                    .network()
                    .call(host.name(), FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
                    .thenAccept(reading -> readings.add(reading.getWallMillis()))
                    .exceptionally(_ -> null))
            .toList();
    epoch.after(
        Futures.all(calls),
        _ -> {
          if (!readings.isEmpty()) {
            // A birth that is dated early harms nothing, so the lower of two will do.
            long hosts =
                readings.stream().collect(Comparators.greatest(2, naturalOrder())).getLast();
            aheadMillis = VolumeState.isBehind(hosts, own) ? own - hosts : 0;
          }
          epoch.after(PERIOD, this::start);
        });
  }

  long millis() {
    return epoch.context.loop().wallMillis() - aheadMillis;
  }
}
