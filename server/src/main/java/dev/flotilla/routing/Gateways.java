package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.Records;
import dev.flotilla.transport.Caller;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.gateway.Passage;
import dev.flotilla.wire.gateway.Passed;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes the calls between the sequencer and a site's node. In a large region they go by a {@link
 * Gateway}: a routing replica of the first site that is within reach. A call fails as a direct one
 * would, and is sent on by another way only while it is known not to have arrived.
 */
public final class Gateways implements Caller {
  /** Up to this many nodes, a region's own connections cost less than another hop. */
  private static final int SMALL_REGION = 8;

  /** A node that so many gateways cannot reach is taken to be down, and for this long. */
  private static final int MAX_FAILED_GATEWAYS = 2;

  private static final Duration SHUN = Duration.ofSeconds(1);

  private record Way(String gateway, String node) {}

  private final NodeContext context;
  private final boolean fromCentre;
  private final Map<Way, Long> shunnedUntilNanos = new HashMap<>();
  private final Map<String, List<String>> gatewaysByNode = new HashMap<>();
  private @Nullable Topology topology;

  private Gateways(NodeContext context, boolean fromCentre) {
    this.context = context;
    this.fromCentre = fromCentre;
  }

  public static Gateways fromCentre(NodeContext context) {
    return new Gateways(context, true);
  }

  public static Gateways toCentre(NodeContext context) {
    return new Gateways(context, false);
  }

  @Override
  public <Q extends MessageLite, A extends MessageLite> CompletableFuture<A> call(
      String node, Method<Q, A> method, Q request, Duration timeout) {
    List<String> gateways =
        Gateway.ONWARD.containsKey(method.number()) ? gatewaysTo(node) : List.of();
    return gateways.isEmpty()
        ? context.network().call(node, method, request, timeout)
        : new Call<>(node, method, request, timeout).tryEach(gateways);
  }

  private List<String> gatewaysTo(String node) {
    if (topology != context.topology()) {
      topology = context.topology();
      gatewaysByNode.clear();
    }
    return gatewaysByNode.computeIfAbsent(fromCentre ? node : context.name(), this::gatewaysOf);
  }

  /** Each site's last replica, since its first relays usage. Each direction starts at one end. */
  private List<String> gatewaysOf(String siteNode) {
    List<Node> fleet = context.topology().nodes();
    List<Node> region =
        fleet.stream()
            .filter(node -> node.name().equals(siteNode))
            .flatMap(own -> fleet.stream().filter(node -> node.region().equals(own.region())))
            .toList();
    Map<String, String> bySite = new LinkedHashMap<>();
    for (Node node : region) {
      if (node.has(Role.ROUTING) && context.topology().isActive(node.name())) {
        bySite.put(node.site(), node.name());
      }
    }
    List<String> gateways =
        region.size() <= SMALL_REGION ? List.of() : List.copyOf(bySite.values());
    return fromCentre ? gateways : gateways.reversed();
  }

  private final class Call<Q extends MessageLite, A extends MessageLite> {
    private final String node;
    private final Method<Q, A> method;
    private final Q request;
    private final long deadlineNanos;
    private int failedGateways;

    Call(String node, Method<Q, A> method, Q request, Duration timeout) {
      this.node = node;
      this.method = method;
      this.request = request;
      this.deadlineNanos = context.loop().nanoTime() + timeout.toNanos();
    }

    CompletableFuture<A> tryEach(List<String> gateways) {
      long now = context.loop().nanoTime();
      Duration left = Duration.ofNanos(deadlineNanos - now);
      if (failedGateways == MAX_FAILED_GATEWAYS || !left.isPositive()) {
        return CompletableFuture.supplyAsync(
            () -> {
              throw Code.UNREACHABLE.because("cannot reach node " + node);
            },
            context.loop());
      }
      if (gateways.isEmpty()) {
        return context.network().call(node, method, request, left);
      }
      Way way = new Way(gateways.getFirst(), node);
      List<String> others = gateways.subList(1, gateways.size());
      if (shunnedUntilNanos.getOrDefault(way, now) - now > 0) {
        failedGateways++;
        return tryEach(others);
      }
      Method<Passage, Passed> carrier = fromCentre ? Gateway.FROM_CENTRE : Gateway.FROM_SITE;
      return context
          .network()
          .call(way.gateway(), carrier.patient(method.isPatient()), passage(left), left)
          .handle((passed, thrown) -> {
            if (thrown != null) {
              boolean unsent = Failure.of(thrown).code() == Code.UNREACHABLE;
              return unsent ? tryEach(others) : CompletableFuture.<A>failedFuture(thrown);
            }
            if (passed.hasAnswer()) {
              return completedFuture(Records.parse(method.answer(), passed.getAnswer()));
            }
            shunnedUntilNanos.put(way, context.loop().nanoTime() + SHUN.toNanos());
            failedGateways++;
            return tryEach(others);
          })
          .thenCompose(outcome -> outcome);
    }

    private Passage passage(Duration timeout) {
      return Passage.newBuilder()
          .setNode(node)
          .setPatient(method.isPatient())
          .setMethod(method.number())
          .setRequest(request.toByteString())
          .setTimeoutMillis(Math.toIntExact(timeout.toMillis()))
          .build();
    }
  }
}
