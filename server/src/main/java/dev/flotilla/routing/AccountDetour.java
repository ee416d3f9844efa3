package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks about an account by way of a host, for an edge that reaches no current routing replica. Such
 * an edge may still reach leaders that are in touch, and must not bring them rotated tokens. Use it
 * on the loop only.
 */
public final class AccountDetour {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** However many accounts are in use, all the candidates are asked at most this often. */
  private static final Duration SEARCH_PERIOD = Duration.ofSeconds(1);

  /** Besides the leaders that the edge has used, it tries this many of the nearest hosts. */
  private static final int NEAR_HOSTS = 6;

  private final NodeContext context;
  private final ShardClient shards;

  /** The host that last gave a current answer. */
  private @Nullable String host;

  private CompletableFuture<?> search = completedFuture(null);
  private long nextSearchNanos;

  AccountDetour(NodeContext context, ShardClient shards) {
    this.context = context;
    this.shards = shards;
    this.nextSearchNanos = context.loop().nanoTime();
  }

  /** The host's side. */
  public static void serve(Network network, RoutingClient routing) {
    network.serve(
        RoutingCalls.ACCOUNT_BY_HOST,
        (_, query) -> routing.call(RoutingCalls.ACCOUNT, query, TIMEOUT));
  }

  public static boolean isCurrent(AccountView view) {
    return !view.getPredatesAccount() && RoutingClient.isCurrent(view.getAgeMillis());
  }

  /** A current answer, if some host can get one. It does not fail. */
  public CompletableFuture<Optional<AccountView>> ask(AccountQuery query) {
    long nowNanos = context.loop().nanoTime();
    if (host == null && search.isDone() && nowNanos - nextSearchNanos >= 0) {
      nextSearchNanos = nowNanos + SEARCH_PERIOD.toNanos();
      search = search(query);
    }
    return search.thenCompose(
        _ -> host == null ? completedFuture(Optional.empty()) : ask(host, query));
  }

  private CompletableFuture<Optional<AccountView>> ask(String node, AccountQuery query) {
    return context
        .network()
        .call(node, RoutingCalls.ACCOUNT_BY_HOST, query, TIMEOUT)
        .handle((view, _) -> {
          Optional<AccountView> current =
              Optional.ofNullable(view).filter(AccountDetour::isCurrent);
          if (host == null || node.equals(host)) {
            host = current.isPresent() ? node : null;
          }
          return current;
        });
  }

  /** Ends with the first current answer, or else with the last call. */
  private CompletableFuture<?> search(AccountQuery query) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    Futures.all(
            candidates()
                .map(node ->
                    ask(node, query).thenAccept(view -> view.ifPresent(_ -> ended.complete(null))))
                .toList())
        .thenRun(() -> ended.complete(null));
    return ended;
  }

  private Stream<String> candidates() {
    Stream<String> near =
        context.topology().nearest(Role.HOST, context.self()).stream()
            .limit(NEAR_HOSTS)
            .map(Node::name);
    return Stream.concat(shards.lastLeaders().stream(), near)
        .distinct()
        .filter(node -> !node.equals(context.name()) && context.topology().isInService(node));
  }
}
