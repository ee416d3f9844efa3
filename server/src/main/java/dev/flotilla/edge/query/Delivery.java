package dev.flotilla.edge.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.edge.http.HangUpCheck;
import dev.flotilla.edge.http.Service.Client;
import dev.flotilla.protocol.BatonFlags;
import dev.flotilla.protocol.Owner;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Redirect.Advice;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.shard.Detours;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.LeaderSearch;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Detour;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends a pipeline to its shard so that it is applied at most once, and usually answered even if
 * the leader is lost. It is used again for one pipeline after another. Its first attempt may leave
 * from another loop and end well there, and all else happens on the node's loop.
 *
 * <p>An attempt whose outcome is unknown is never just repeated. The shard's leader is asked to
 * <em>settle</em> it: to bar it from starting late, and to say whether it wrote. If it did, its
 * first answer comes back. If it did not, it never will, and a new attempt is safe. Even so, none
 * follows an attempt that was heavy if its leader died or stays silent: it may be what killed that
 * one, and would kill the next.
 */
final class Delivery extends SentQuery {
  /** Whoever the pipeline is sent for. */
  interface Sender {
    Client client();

    Access access();

    /** Why its token is no longer good, or null. */
    @Nullable Failure revocation();

    /** This method may be called from within the host. See {@link QueryCall#succeed}. */
    void onDelivered(String servedBy, Buffer answer);

    void onUndelivered(Failure failure);

    /** Ends the stream of the pipeline's baton, in place of the pipeline. */
    void closeStream();
  }

  /** The calls that one pipeline may make, attempts and settlements together. */
  private static final int MAX_CALLS = 8;

  /** A clock may run a fifth slower than another, which then counts a quarter more. */
  private static final int DRIFT_DIVISOR = 4;

  /** A pipeline that has waited for longer than this has its token and its client checked again. */
  private static final long PROMPT_NANOS = Duration.ofMillis(50).toNanos();

  /** Who has the attempt. */
  private enum Holder {
    NOBODY,
    /** This node's host, which has not returned yet. */
    STACK,
    OWN_HOST,
    NETWORK,
    /** This node's host, past the deadline. It may still look at the fields, so they must stay. */
    ABANDONED
  }

  private final Deliveries deliveries;
  private final Loop loop;
  private final Sender sender;
  private final LeaderSearch search;

  private Holder holder = Holder.NOBODY;

  /** The loop beside the node's that has sent the attempt, until that ends. */
  private @Nullable Outlet outlet;

  private long sentNanos;
  private int calls;

  /** The member that the attempt was last sent to. */
  private String host = "";

  /** What hosts have been told of that sending, unless it ended at once. */
  private @Nullable SentAttempt sent;

  Delivery(Deliveries deliveries, Sender sender, Owner owner, QueryGuard guard) {
    super(owner, guard);
    this.deliveries = deliveries;
    this.loop = deliveries.context.loop();
    this.sender = sender;
    this.edge = deliveries.edge;
    this.edgeNode = deliveries.context.name();
    this.search =
        new LeaderSearch(deliveries.shards, ShardCalls.QUERY) {
          @Override
          protected void send(String node, long leftNanos) {
            int pipeline = guard.pipeline();
            try {
              if (!guard.isBrokenOff()) {
                sendTo(node, leftNanos);
              }
            } catch (RuntimeException bug) {
              guard.onBug(pipeline, bug);
            }
          }

          @Override
          protected void sendByDetour(String follower, Detour.Builder detour, long leftNanos) {
            guard.run(() -> sendThrough(follower, detour, leftNanos));
          }

          @Override
          protected void giveUp(Failure failure) {
            guard.run(() -> onAttemptFailed(failure));
          }
        };
  }

  /** Starts the time for a new pipeline. */
  void begin(long nowNanos) {
    checkState(holder == Holder.NOBODY, "a delivery is used again while %s has it", holder);
    deadlineNanos = nowNanos + deliveries.timeoutNanos;
    calls = 0;
  }

  void send(Route destination, long nowNanos) {
    loop.checkOwner();
    route = destination;
    calls = 0;
    if (mayCall(nowNanos)) {
      attempt(nowNanos);
    } else {
      sender.onUndelivered(Forwarding.notAgain("the database was not reached in time"));
    }
  }

  /** Makes the first attempt on the outlet's loop, if that has a connection to the last leader. */
  boolean tryForward(Route destination, Outlet from) {
    String leader = deliveries.shards.lastLeader(destination.getShard());
    if (leader.isEmpty() || leader.equals(edgeNode) || !from.network().isOpen(leader)) {
      return false;
    }
    long now = loop.nanoTime();
    if (hasWaited(deadlineNanos - now) || !isAwaited()) {
      return false;
    }
    route = destination;
    calls = 0;
    number(now);
    search.startSentTo(leader, route.getShard(), now, deadlineNanos);
    address(leader, deadlineNanos - now);
    outlet = from;
    leaveFor(leader);
    from.network().call(leader, this);
    deliveries.links.onQueryBeside(leader, now);
    return true;
  }

  boolean isReusable() {
    return holder == Holder.NOBODY;
  }

  private boolean isAwaited() {
    return sender.client().isAwaited();
  }

  private HangUpCheck hangUpCheck() {
    return sender.client().hangUpCheck();
  }

  boolean isOverdue(long nowNanos) {
    owner.check();
    return nowNanos - deadlineNanos >= 0;
  }

  /** Gives up an attempt that this node's host has. */
  void abandon() {
    deliveries.remove(attempt);
    holder = Holder.ABANDONED;
    search.onFailed(Code.OUTCOME_UNKNOWN.because("the database did not answer in time"));
  }

  /**
   * Has its host give up a pipeline that has been broken off, with any lock that its stream has.
   */
  void withdraw() {
    deliveries.remove(attempt);
    CompletableFuture<?> settled = calls == 0 ? completedFuture(null) : callSettle();
    if (!baton.isEmpty() && !Queries.isClose(requests)) {
      var _ = settled.whenComplete((_, _) -> sender.closeStream());
    }
  }

  private void attempt(long nowNanos) {
    number(nowNanos);
    search.start(route.getShard(), nowNanos, deadlineNanos);
  }

  private void number(long nowNanos) {
    calls++;
    sentNanos = nowNanos;
    attempt = deliveries.nextNumber();
  }

  /**
   * The query may have waited in line, for its route or for a leader. False if that has ended it.
   */
  private boolean getReady(String member, long leftNanos) {
    if (!isAwaited() && (baton.isEmpty() || !Queries.isClose(requests))) {
      // A repeat with the same key may still want the stream.
      if (!baton.isEmpty() && idempotencyKey.isEmpty()) {
        sender.closeStream();
      }
      sender.onUndelivered(Forwarding.notAgain("the client has hung up"));
      return false;
    }
    Failure revoked = hasWaited(leftNanos) ? sender.revocation() : null;
    if (revoked != null) {
      sender.onUndelivered(revoked);
      return false;
    }
    address(member, leftNanos);
    return true;
  }

  private boolean hasWaited(long leftNanos) {
    return deliveries.timeoutNanos - leftNanos > PROMPT_NANOS;
  }

  private void address(String member, long leftNanos) {
    patienceMillis = Math.clamp(NANOSECONDS.toMillis(leftNanos), 0, Integer.MAX_VALUE);
    host = member;
    sent = null;
    era = knownEra();
    HangUpCheck check = hangUpCheck();
    sentAt = deliveries.clock.at(check.noticedUpTo(deadlineNanos - leftNanos));
    isClientInDoubt = hasWaited(leftNanos) ? check.isNeeded() : check.hasSentFin();
    leaderAck = LeaderAck.getDefaultInstance();
  }

  private int knownEra() {
    return deliveries.shards.directory().era(route.getShard());
  }

  private void sendTo(String node, long leftNanos) {
    if (!getReady(node, leftNanos)) {
      return;
    }
    if (node.equals(edgeNode)) {
      holder = Holder.STACK;
      deliveries.port.host().handle(this);
      if (holder == Holder.STACK) {
        leaveWith(Holder.OWN_HOST);
      }
    } else {
      leaveFor(node);
      deliveries.context.network().call(node, this);
      deliveries.links.onQueryTo(node, sentNanos);
    }
  }

  private void leaveFor(String node) {
    leaderAck = deliveries.port.leaderAck(route.getShard(), node);
    leaveWith(Holder.NETWORK);
  }

  private void leaveWith(Holder next) {
    holder = next;
    Delivery atOwnHost = next == Holder.OWN_HOST ? this : null;
    sent = new SentAttempt(sender.client(), sender.access(), /* isOpen= */ true, atOwnHost);
    deliveries.add(attempt, sent);
  }

  private void sendThrough(String follower, Detour.Builder detour, long leftNanos) {
    if (!getReady(detour.getLeader(), leftNanos)) {
      return;
    }
    leaveWith(Holder.NETWORK);
    Buffer request = new Buffer();
    writeRequest(request);
    detour.setEdge(edge).setAccount(account()).setRequest(request.toByteString());
    Futures.on(
        loop,
        Detours.call(deliveries.context, follower, detour, leftNanos),
        answer -> succeed(Buffer.wrap(answer.toByteArray())),
        this::fail);
  }

  @Override
  void onSuccess(Buffer answer) {
    Outlet from = takeOutlet();
    if (from != null) {
      succeedBeside(from, answer);
      return;
    }
    if (!takeBack()) {
      return;
    }
    search.onAnswered();
    String leader = leader();
    if (mayHaveHungUp() && leavesWriteLock(answer)) {
      Buffer kept = answer.share();
      var look = hangUpCheck().run().whenCompleteAsync((_, _) -> {}, loop);
      Futures.on(loop, look, _ -> guard.run(() -> deliver(leader, kept)));
    } else {
      deliver(leader, answer);
    }
  }

  /** A lock that its client may never release is for the node's loop to see to. */
  private void succeedBeside(Outlet from, Buffer answer) {
    if ((mayHaveHungUp() || !isAwaited()) && leavesWriteLock(answer)) {
      Buffer kept = answer.take();
      from.cross(() -> succeed(kept));
    } else if (takeBack()) {
      sender.onDelivered(host, answer);
    }
  }

  private boolean mayHaveHungUp() {
    return hangUpCheck().isNeeded()
        && (isClientInDoubt || loop.nanoTime() - sentNanos > PROMPT_NANOS);
  }

  private @Nullable Outlet takeOutlet() {
    owner.check();
    Outlet from = outlet;
    outlet = null;
    return from;
  }

  private void deliver(String leader, Buffer answer) {
    if (!isAwaited() && leavesWriteLock(answer)) {
      // Settling ends the stream that it left, unless a repeat has been given the baton too.
      var _ = callSettle();
    }
    sender.onDelivered(leader, answer);
  }

  /** Ask it just after the leader has answered. */
  private String leader() {
    return deliveries.shards.lastLeader(route.getShard());
  }

  private static boolean leavesWriteLock(Buffer answer) {
    WireReader fields = new WireReader().open(answer);
    return fields.next(Answer.BATON_FIELD_NUMBER) && BatonFlags.in(fields.string()).holdsLock();
  }

  /**
   * The delivery goes on in a task, because that may call the host, which may be what has called
   * this.
   */
  @Override
  void onRefusal(Failure failure) {
    Outlet from = takeOutlet();
    if (from != null) {
      from.cross(() -> fail(failure));
    } else if (takeBack()) {
      loop.execute(guard.around(() -> search.onFailed(failure)));
    }
  }

  /** False if nobody waits for the attempt any more. */
  private boolean takeBack() {
    switch (holder) {
      case NOBODY -> throw new IllegalStateException("an attempt has ended twice");
      case OWN_HOST, NETWORK -> deliveries.remove(attempt);
      case STACK -> {}
      case ABANDONED -> {
        return false;
      }
    }
    holder = Holder.NOBODY;
    return true;
  }

  private void onAttemptFailed(Failure failure) {
    long now = loop.nanoTime();
    if (failure.code() == Code.OUTCOME_UNKNOWN && mayCall(now)) {
      settle(failure);
    } else if (failure.code() == Code.FENCED && mayCall(now)) {
      attempt(now);
    } else {
      // A host drops what this edge no longer awaits, and does not know why.
      Failure revoked = failure.code() == Code.UNAVAILABLE ? sender.revocation() : null;
      sender.onUndelivered(revoked != null ? revoked : failure);
    }
  }

  private void settle(Failure unknown) {
    boolean isSuspect = sent != null && sent.isHeavy && unknown.redirect() != Advice.LEADER_LIVES;
    settle(unknown, isSuspect ? deliveries.silentHosts.lives(host) : completedFuture(true));
  }

  private void settle(Failure unknown, CompletableFuture<Boolean> wasHarmless) {
    calls++;
    // It may still be running, and its host asks about its token.
    deliveries.add(
        attempt,
        new SentAttempt(
            sender.client(), sender.access(), /* isOpen= */ false, /* atOwnHost= */ null));
    Futures.on(
        loop,
        callSettle(),
        settlement -> {
          deliveries.remove(attempt);
          guard.run(() -> onSettled(settlement, unknown, wasHarmless));
        },
        failure -> {
          deliveries.remove(attempt);
          boolean goesOn = failure.code() == Code.OUTCOME_UNKNOWN && mayCall(loop.nanoTime());
          guard.run(
              goesOn ? () -> settle(unknown, wasHarmless) : () -> sender.onUndelivered(unknown));
        });
  }

  private CompletableFuture<Settlement> callSettle() {
    deliveries.settlements.increment();
    Settle settle =
        Settle.newBuilder()
            .setRoute(route)
            .setAttempt(toAttempt())
            .setBaton(baton)
            .setEra(knownEra())
            .build();
    Duration left = Duration.ofNanos(deadlineNanos - loop.nanoTime());
    return deliveries.shards.call(route.getShard(), ShardCalls.SETTLE, settle, left);
  }

  private void onSettled(
      Settlement settlement, Failure unknown, CompletableFuture<Boolean> wasHarmless) {
    long elapsed = loop.nanoTime() - sentNanos;
    if (settlement.getApplied().hasAnswer()) {
      sender.onDelivered(leader(), Buffer.wrap(settlement.getApplied().getAnswer().toByteArray()));
    } else if (settlement.getNotAppliedWithinNanos() <= elapsed + elapsed / DRIFT_DIVISOR) {
      sender.onUndelivered(unknown);
    } else {
      Futures.on(
          loop,
          wasHarmless,
          it -> guard.run(() -> onNotApplied(it || settlement.getQuarantined())));
    }
  }

  private void onNotApplied(boolean isSafeToRepeat) {
    long now = loop.nanoTime();
    if (!isSafeToRepeat) {
      sender.onUndelivered(
          Forwarding.notAgain(
              "the database's leader was lost while it ran this long request, which changed"
                  + " nothing and was not sent again"));
    } else if (mayCall(now)) {
      // With a baton, this runs only if the lost attempt left nothing on the stream that matters.
      attempt(now);
    } else {
      sender.onUndelivered(Code.UNAVAILABLE.because("the database's leader keeps being lost"));
    }
  }

  private boolean mayCall(long nowNanos) {
    return calls < MAX_CALLS && deadlineNanos - nowNanos >= SECONDS.toNanos(1);
  }

  @Override
  public Method<?, ?> method() {
    return ShardCalls.QUERY;
  }
}
