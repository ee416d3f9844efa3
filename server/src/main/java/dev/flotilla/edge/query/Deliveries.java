package dev.flotilla.edge.query;

import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeClock;
import dev.flotilla.shard.EdgeInquiries;
import dev.flotilla.shard.EdgeInquiries.Verdict;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.shard.Attempt;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an edge's {@link Delivery}s share. It numbers their attempts, and speaks for those that are
 * under way when a host asks about them.
 */
public final class Deliveries implements EdgeInquiries.Edge {
  /** Added to a request's running time, for finding a leader and for replication. */
  private static final Duration SLACK = Duration.ofSeconds(4);

  /** How often this node's own host is checked for attempts that are overdue. */
  private static final Duration SWEEP = Duration.ofMillis(250);

  public final NodeContext context;
  final ShardClient shards;
  public final QueryPort port;
  final ReadPlans plans;
  final HostLinks links;
  final SilentHosts silentHosts;

  final Counter settlements;
  final long edge;
  final NodeClock clock;

  /** Within which a query must be answered, however many routes it is sent along. */
  final long timeoutNanos;

  /** By the number of the attempt. One that ends at once is never here, unless it is settled. */
  private final Map<Long, SentAttempt> underWay = new ConcurrentHashMap<>();

  /** One count for all loops, since a fence bars all of an edge's earlier numbers. */
  private final AtomicLong lastNumber = new AtomicLong();

  private final Function<Access, CompletableFuture<Void>> checkToken;
  private boolean sweeping;

  /** See {@link Queries#checkToken}. */
  Deliveries(
      NodeContext context,
      ShardClient shards,
      QueryPort port,
      Function<Access, CompletableFuture<Void>> checkToken) {
    this.checkToken = checkToken;
    this.clock = port.inquiries().clock;
    this.context = context;
    this.shards = shards;
    this.port = port;
    this.plans = new ReadPlans(context);
    this.links = new HostLinks(context);
    this.silentHosts = new SilentHosts(context);
    this.timeoutNanos = SLACK.plusMillis(context.limits().requestMillis()).toNanos();
    this.settlements = context.metrics().counter("flotilla.edge.settlements");
    this.edge = context.random().nextLong();
    port.inquiries().answerFor(this);
  }

  /** For any thread. */
  long nextNumber() {
    return lastNumber.incrementAndGet();
  }

  /** For any thread, unless this node's host has the attempt. No network keeps its time then. */
  void add(long number, SentAttempt attempt) {
    underWay.put(number, attempt);
    if (attempt.atOwnHost != null) {
      sweepLater();
    }
  }

  /** For any thread. */
  void remove(long number) {
    underWay.remove(number);
  }

  private void sweepLater() {
    if (!sweeping && !underWay.isEmpty()) {
      sweeping = true;
      context.loop().schedule(SWEEP, this::sweep);
    }
  }

  private void sweep() {
    long now = context.loop().nanoTime();
    underWay.values().stream()
        .flatMap(it -> Stream.ofNullable(it.atOwnHost))
        .filter(it -> it.isOverdue(now))
        .toList()
        .forEach(Delivery::abandon);
    sweeping = false;
    sweepLater();
  }

  @Override
  public boolean hasMade(Attempt attempt) {
    return attempt.getEdge() == edge;
  }

  @Override
  public Verdict judge(Attempt attempt) {
    SentAttempt sent = find(attempt);
    if (sent == null) {
      return Verdict.UNKNOWN;
    }
    CompletableFuture<Void> token = checkToken.apply(sent.access);
    if (Queries.revocationIn(token) != null) {
      return Verdict.REVOKED;
    }
    if (!sent.isOpen || !sent.client.isAwaited()) {
      return Verdict.UNAWAITED;
    }
    if (!token.isDone()) {
      return Verdict.TOKEN_IN_DOUBT;
    }
    return sent.client.hangUpCheck().isNeeded() ? Verdict.UNSURE : Verdict.AWAITED;
  }

  @Override
  public CompletableFuture<Boolean> checkClient(Attempt attempt) {
    SentAttempt sent = find(attempt);
    HangUpCheck check = sent == null ? HangUpCheck.NONE : sent.client.hangUpCheck();
    return check.run().whenCompleteAsync((_, _) -> {}, context.loop());
  }

  @Override
  public void onHeavy(Attempt attempt) {
    SentAttempt sent = find(attempt);
    if (sent != null) {
      sent.isHeavy = true;
    }
  }

  private @Nullable SentAttempt find(Attempt attempt) {
    return hasMade(attempt) ? underWay.get(attempt.getNumber()) : null;
  }
}
