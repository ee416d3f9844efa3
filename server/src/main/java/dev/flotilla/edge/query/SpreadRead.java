package dev.flotilla.edge.query;

import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.QueryCodec;
import dev.flotilla.transport.Call;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Route;
import java.time.Duration;

/**
 * Sends a read to the host that its {@link ReadPlans plan} names. Such a host cannot write, so
 * after any trouble but overload the read simply goes on to its leader. It is used again for one
 * read after another, on the node's loop.
 */
final class SpreadRead extends QueryCall implements Call {
  /** A copy gives a read up sooner, so only a host that is stuck uses this much. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final Deliveries deliveries;
  private final Delivery toLeader;
  private final RoutedQuery sender;
  private String host = "";
  private long deadlineNanos;

  SpreadRead(Deliveries deliveries, Delivery toLeader, RoutedQuery sender) {
    this.deliveries = deliveries;
    this.toLeader = toLeader;
    this.sender = sender;
    this.edgeNode = toLeader.edgeNode;
    this.endsWithEdge = toLeader.endsWithEdge;
  }

  /** Sends the pipeline that the delivery has been given. */
  void send(Route destination, String node) {
    address(destination, node);
    if (node.equals(edgeNode)) {
      deliveries.port.spread(this);
    } else {
      deadlineNanos = deliveries.context.loop().nanoTime() + TIMEOUT_NANOS;
      deliveries.context.network().call(node, this);
    }
  }

  /** The same for this node's host. False if that does not take it, as it takes no write. */
  boolean tryHere(Route destination) {
    address(destination, edgeNode);
    return deliveries.port.trySpread(this);
  }

  private void address(Route destination, String node) {
    host = node;
    route = destination;
    era = deliveries.shards.directory().era(route.getShard());
    grant = toLeader.grant;
    baton = toLeader.baton;
    idempotencyKey = toLeader.idempotencyKey;
    requests = toLeader.requests;
    toLeader.route = destination;
  }

  /** It waits in the line by which its edge admits queries, or that would never refuse one. */
  @Override
  public Tenant tenant() {
    return sender.tenant();
  }

  @Override
  public void succeed(Buffer answer) {
    sender.onDelivered(host, answer);
  }

  /** It goes on in a task, because it may be called from within the host. */
  @Override
  public void fail(Failure failure) {
    Loop loop = deliveries.context.loop();
    if (failure.code() == Code.OVERLOADED) {
      loop.execute(() -> sender.onUndelivered(failure));
    } else {
      loop.execute(() -> toLeader.send(route, loop.nanoTime()));
    }
  }

  // As a call to another node.

  @Override
  public Method<?, ?> method() {
    return ReadCalls.READ;
  }

  @Override
  public long deadlineNanos() {
    return deadlineNanos;
  }

  @Override
  public int requestBytes() {
    return requests.size();
  }

  @Override
  public void writeRequest(Buffer out) {
    QueryCodec.write(this, out);
  }

  @Override
  public void onAnswer(Buffer answer) {
    succeed(answer);
  }

  @Override
  public void onFailure(Failure failure) {
    fail(failure);
  }
}
