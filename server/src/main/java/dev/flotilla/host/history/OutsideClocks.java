package dev.flotilla.host.history;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.AgreedClock;
import java.time.Duration;
import java.util.List;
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

  /** The time by those two clocks, and by the members', when they last differed. */
  private record Dispute(long outsideMillis, long insideMillis, long nanos) {}

  private final NodeContext context;
  private volatile @Nullable Dispute dispute;

  OutsideClocks(NodeContext context) {
    this.context = context;
  }

  /** A poll that came late shows a time that no host bears out, so it raises no doubt. */
  void compare(long sequencersMillis, long insideMillis) {
    if (AgreedClock.agree(sequencersMillis, insideMillis)) {
      dispute = null;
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
        .thenAccept(answers ->
            dispute =
                isSecondClockAmong(Maps.filterValues(answers, it -> it).keySet()) ? alleged : null);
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
    return last == null || bearsOut(last, insideMillis)
        ? 0
        : Math.abs(last.outsideMillis - last.insideMillis);
  }

  private boolean bearsOut(Dispute alleged, long nowMillis) {
    long thenMillis =
        nowMillis - TimeUnit.NANOSECONDS.toMillis(context.loop().nanoTime() - alleged.nanos);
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
