package dev.flotilla.host.history;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.wire.pages.ClockDoubt;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Doubts the time that a shard's members agree on, since one bad time server can mislead them all.
 * It takes two clocks to raise that doubt: the sequencer's, and that of a host which agrees with
 * it.
 */
final class OutsideClocks {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int ASKED_HOSTS = 4;

  /**
   * A shorter dispute may only show that this host had yet to compare its clock with the members'.
   */
  private static final Duration LASTING = AgreedClock.PERIOD.multipliedBy(2);

  /** The time by those two clocks, and by the members', when they last differed. */
  private record Dispute(long outsideMillis, long insideMillis, long nanos) {
    long millis() {
      return Math.abs(outsideMillis - insideMillis);
    }
  }

  /** The disputes since the clocks last agreed, which was {@code agreedNanos}. */
  private record Run(long agreedNanos, Dispute first, Dispute widest, Dispute last) {
    Run with(Dispute next) {
      return new Run(agreedNanos, first, next.millis() > widest.millis() ? next : widest, next);
    }

    /** The clocks may have gone wrong at any moment since they agreed. */
    ClockDoubt doubt() {
      long unseenMillis = TimeUnit.NANOSECONDS.toMillis(Math.max(0, first.nanos - agreedNanos));
      long fromMillis = first.outsideMillis - unseenMillis - LASTING.toMillis();
      return ClockDoubts.span(fromMillis - widest.millis(), ClockDoubts.OPEN, widest.millis());
    }
  }

  private final NodeContext context;
  private volatile @Nullable Dispute dispute;

  private @Nullable Run run;

  /** The runs that have ended, but for those in which the members proved right. */
  private ClockDoubts ended;

  /** When the clocks last agreed, or else when this host started. */
  private long agreedNanos;

  private long agreedMillis;

  OutsideClocks(NodeContext context) {
    this.context = context;
    this.ended = LevelFiveDoubts.read(context.store());
    this.agreedNanos = context.loop().nanoTime();
  }

  ClockDoubts doubts() {
    return run == null ? ended : ended.with(List.of(run.doubt()));
  }

  /** The time at which the clocks last agreed, if that was after {@code nanos}. */
  OptionalLong agreedMillisSince(long nanos) {
    return agreedNanos - nanos > 0 ? OptionalLong.of(agreedMillis) : OptionalLong.empty();
  }

  /**
   * A poll that came late shows a time that no host bears out, so it raises no doubt. Only a time
   * that {@code isAgreed} among the members can leave a lasting one.
   */
  void compare(long sequencersMillis, long insideMillis, boolean isAgreed) {
    if (AgreedClock.agree(sequencersMillis, insideMillis)) {
      onAgreement(insideMillis);
      return;
    }
    Dispute alleged = new Dispute(sequencersMillis, insideMillis, context.loop().nanoTime());
    Futures.gather(
            witnesses(),
            host ->
                context
                    .network()
                    .call(host, FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
                    .thenApply(answer -> bearsOut(alleged, answer.getWallMillis())))
        .thenAccept(answers -> {
          dispute =
              isSecondClockAmong(Maps.filterValues(answers, it -> it).keySet()) ? alleged : null;
          if (dispute != null && isAgreed) {
            run = run == null ? new Run(agreedNanos, alleged, alleged, alleged) : run.with(alleged);
          }
        });
  }

  /** The monotonic clock shows which side has come round to the other, and so had been wrong. */
  private void onAgreement(long nowMillis) {
    if (run != null && run.last.nanos - run.first.nanos >= LASTING.toNanos()) {
      Dispute widest = run.widest;
      long thenMillis = timeOf(widest, nowMillis);
      if (Math.abs(thenMillis - widest.outsideMillis)
          < Math.abs(thenMillis - widest.insideMillis)) {
        ended = doubts().closedAt(nowMillis);
      }
    }
    dispute = null;
    run = null;
    agreedNanos = context.loop().nanoTime();
    agreedMillis = nowMillis;
  }

  private long timeOf(Dispute past, long nowMillis) {
    return nowMillis - TimeUnit.NANOSECONDS.toMillis(context.loop().nanoTime() - past.nanos);
  }

  /** A host on the sequencer's machine only reads the sequencer's clock again. */
  private boolean isSecondClockAmong(Set<String> hosts) {
    return hosts.size() > 1 || hosts.stream().anyMatch(host -> !isBesideControl(host));
  }

  private boolean isBesideControl(String host) {
    return context.topology().with(Role.CONTROL).stream()
        .anyMatch(control -> context.roster().shareMachine(control.name(), host));
  }

  /** How far off the members' time may be, or 0. For any thread. */
  long disputedMillis(long insideMillis) {
    Dispute last = dispute;
    return last == null || bearsOut(last, insideMillis) ? 0 : last.millis();
  }

  private boolean bearsOut(Dispute alleged, long nowMillis) {
    long thenMillis = timeOf(alleged, nowMillis);
    return AgreedClock.agree(thenMillis, alleged.outsideMillis)
        && !AgreedClock.agree(thenMillis, alleged.insideMillis);
  }

  /** The farthest hosts are the least likely to share this one's time server. */
  private List<String> witnesses() {
    return context.topology().nearest(Role.HOST, context.self()).reversed().stream()
        .limit(ASKED_HOSTS)
        .map(Node::name)
        .toList();
  }
}
