package dev.flotilla.edge.query;

import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.PipelinePeek;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.LoopNetwork;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Route;
import java.time.Duration;

/**
 * A pipeline's one try as a lone read, before its {@link Delivery}. It goes to the host that its
 * {@link ReadPlans plan} names, or else to this node's. The try cannot write, so after any trouble
 * but overload the pipeline simply goes on to its leader. It is used again for the next pipeline.
 */
final class LoneRead extends SentQuery {
  /** A copy gives a read up sooner, so only a host that is stuck uses this much. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final ThreadLocal<PipelinePeek> PEEKS = ThreadLocal.withInitial(PipelinePeek::new);

  private final Deliveries deliveries;
  private final Delivery toLeader;
  private final RoutedQuery sender;
  private Runnable otherwise = () -> {};

  /** Empty until it has been chosen, and this node's name once the try is over. */
  private String host = "";

  LoneRead(Deliveries deliveries, Delivery toLeader, RoutedQuery sender) {
    super(toLeader.owner, toLeader.guard);
    this.deliveries = deliveries;
    this.toLeader = toLeader;
    this.sender = sender;
    this.edgeNode = toLeader.edgeNode;
    this.endsWithEdge = toLeader.endsWithEdge;
  }

  /** Takes the pipeline that the delivery has been given. */
  void prepare() {
    host = "";
    grant = toLeader.grant;
    baton = toLeader.baton;
    idempotencyKey = toLeader.idempotencyKey;
    requests = toLeader.requests;
  }

  /**
   * Chooses the host, unless that is done. True if it is this node's, and the calling loop's {@code
   * reader} has taken the read. If that passes it on, {@code next} runs on the same loop.
   */
  boolean tryHere(Route destination, Reader reader, Runnable next) {
    if (!host.isEmpty()) {
      return false;
    }
    String planned = deliveries.plans.choose(destination);
    mayUseCopy = !planned.isEmpty();
    host = mayUseCopy ? planned : edgeNode;
    address(destination, /* knownEra= */ 0, next);
    return host.equals(edgeNode) && reader.tryRead(this);
  }

  boolean isLoneRead() {
    return PEEKS.get().isLoneRead(this);
  }

  /** Whether another node's host has been chosen, and could answer the pipeline. */
  boolean goesElsewhere() {
    return !host.equals(edgeNode) && isLoneRead();
  }

  /** True if it {@link #goesElsewhere}, and is sent there. For the node's loop. */
  boolean tryElsewhere(Route destination, Runnable next) {
    if (!goesElsewhere()) {
      return false;
    }
    addressElsewhere(destination, next);
    deliveries.context.network().call(host, this);
    return true;
  }

  /** Sends one that goes elsewhere from another loop, if that has a connection to its host. */
  boolean tryForward(Route destination, LoopNetwork network, Runnable next) {
    if (!network.isOpen(host)) {
      return false;
    }
    addressElsewhere(destination, next);
    network.call(host, this);
    return true;
  }

  private void addressElsewhere(Route destination, Runnable next) {
    address(destination, deliveries.shards.directory().era(destination.getShard()), next);
    deadlineNanos = deliveries.context.loop().nanoTime() + TIMEOUT_NANOS;
  }

  private void address(Route destination, int knownEra, Runnable next) {
    route = destination;
    toLeader.route = destination;
    era = knownEra;
    triedOn = null;
    otherwise = next;
  }

  /**
   * The read waits in the line by which its edge admits queries, or that would never refuse one.
   */
  @Override
  public Tenant tenant() {
    return sender.tenant();
  }

  @Override
  public boolean isWanted() {
    return sender.isWanted();
  }

  @Override
  void onSuccess(Buffer answer) {
    sender.onDelivered(host, answer);
  }

  @Override
  void onRefusal(Failure failure) {
    if (failure.code() == Code.OVERLOADED) {
      sender.onUndelivered(failure);
    } else {
      passOn();
    }
  }

  @Override
  public void passOn() {
    host = edgeNode;
    toLeader.triedOn = triedOn;
    otherwise.run();
  }

  @Override
  public Method<?, ?> method() {
    return ReadCalls.READ;
  }
}
