package dev.flotilla.usage;

import static java.util.Comparator.comparingInt;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Calls the nearest {@link Relay}, and for a while after each failure the next nearest. A site's
 * nodes all start with the same one, because that is what joins their reports.
 */
final class RelayClient {
  /** Longer than a relay waits for the ledger. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final Duration DETOUR = Duration.ofSeconds(10);
  private static final int SAME_SITE = 1;

  private final NodeContext context;
  private int passedOver;
  private long detourEndNanos;

  RelayClient(NodeContext context) {
    this.context = context;
  }

  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request) {
    return call(method, request, _ -> false);
  }

  /** After a poor answer, too, the next call goes to another relay. */
  <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      Method<Q, A> method, Q request, Predicate<A> isPoor) {
    if (passedOver > 0 && context.loop().nanoTime() - detourEndNanos >= 0) {
      passedOver = 0;
    }
    List<Node> relays = nearestFirst();
    return call(relays, relays.size(), method, request, isPoor);
  }

  /** Several calls to one relay may be under way, and only the first to fail counts. */
  private void passOver(int turn) {
    if (turn != passedOver) {
      return;
    }
    long now = context.loop().nanoTime();
    if (passedOver++ == 0) {
      detourEndNanos = now + DETOUR.toNanos();
    } else if (detourEndNanos - now < TIMEOUT.toNanos()) {
      detourEndNanos = now + TIMEOUT.toNanos(); // So that the next one has its turn.
    }
  }

  /**
   * Each site counts on from itself, so that a fleet's detours do not all end at one relay. A
   * site's relays share its links, so no site has a second turn before each has had its first.
   */
  private List<Node> nearestFirst() {
    Node self = context.self();
    List<Node> relays = new ArrayList<>(context.topology().with(Role.ROUTING));
    Collections.rotate(
        relays, -Math.max(0, Iterables.indexOf(relays, it -> it.site().equals(self.site()))));
    relays.sort(comparingInt(relay -> Math.max(SAME_SITE, self.distanceTo(relay))));
    Multiset<String> seen = HashMultiset.create();
    Map<Node, Integer> turns = new HashMap<>();
    relays.forEach(relay -> turns.put(relay, seen.add(relay.site(), 1)));
    relays.sort(comparingInt(relay -> turns.getOrDefault(relay, 0)));
    return relays;
  }

  private <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      List<Node> relays, int untried, Method<Q, A> method, Q request, Predicate<A> isPoor) {
    if (untried == 0) {
      return failedFuture(Code.UNAVAILABLE.because("no routing replica is within reach"));
    }
    int turn = passedOver;
    return context
        .network()
        .call(relays.get(turn % relays.size()).name(), method, request, TIMEOUT)
        .whenComplete((answer, thrown) -> {
          if (thrown != null || isPoor.test(answer)) {
            passOver(turn);
          }
        })
        .exceptionallyCompose(thrown ->
            Failure.of(thrown).code() == Code.UNREACHABLE
                ? call(relays, untried - 1, method, request, isPoor)
                : failedFuture(thrown));
  }
}
