package dev.flotilla.edge.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.edge.http.Service.Client;
import dev.flotilla.limits.QueryScheduler;
import dev.flotilla.limits.Tenant;
import dev.flotilla.protocol.Owner;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.wire.catalog.Route;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries one pipeline after another to its database. Each goes straight to where its {@link
 * Access} was last answered, by plain calls. Only if that is not known, or the database is not
 * there, is it searched for. Only {@link #prepare} and {@link #tryBeside} may be called on another
 * loop than the node's.
 */
public final class RoutedQuery implements QueryScheduler.Entry, Delivery.Sender {
  public final Owner owner;
  public final QueryGuard guard;

  private final Queries queries;
  private final Loop loop;
  private final QueryListener listener;
  private final Delivery delivery;
  private final LoneRead read;
  private final Runnable sendToLeader;
  private final Runnable takeTurn = this::takeTurn;
  private @Nullable Client client;
  private @Nullable Access access;
  private String servedBy = "";

  /** During a search, the outcome of the route that is being tried. */
  private @Nullable CompletableFuture<Buffer> trial;

  /** Why the last route failed, so that a search that starts with it need not try it again. */
  private @Nullable Failure refusal;

  /** Its pipelines begin and end on {@code home}. */
  public RoutedQuery(Queries queries, QueryListener listener, Loop home, boolean endsWithEdge) {
    this.queries = queries;
    this.loop = queries.deliveries.context.loop();
    this.listener = listener;
    this.owner = Owner.startingOn(home);
    this.guard = new QueryGuard(home, this::breakOff);
    this.delivery = new Delivery(queries.deliveries, this, owner, guard);
    delivery.endsWithEdge = endsWithEdge;
    this.sendToLeader = guard.around(this::sendToLeader);
    this.read = new LoneRead(queries.deliveries, delivery, this);
  }

  /** If a pipeline with the same key and requests has written, its answer is given again. */
  public void prepare(
      Client sender, Access next, String baton, Buffer requests, String idempotencyKey) {
    owner.check();
    client = sender;
    access = next;
    delivery.begin(loop.nanoTime());
    delivery.triedOn = null;
    delivery.grant = next.grant();
    delivery.baton = baton;
    delivery.requests = requests;
    boolean keyed = !idempotencyKey.isEmpty();
    String key = keyed ? Fingerprints.scoped(idempotencyKey, next.grant()) : "";
    delivery.idempotencyKey = keyed ? Fingerprints.of(key, requests) : "";
    delivery.formerKey = keyed ? Fingerprints.asSpelled(key, requests) : "";
    delivery.arrivedAt =
        keyed ? queries.deliveries.clock.at(sender.arrivedNanos().orElse(loop.nanoTime())) : 0;
    read.prepare();
  }

  /**
   * Runs or sends the pipeline from a loop beside the node's. False if it must be {@linkplain
   * #submit submitted}. If a try as a lone read comes to nothing, {@code again} runs on that loop.
   */
  public boolean tryBeside(Outlet outlet, Runnable again) {
    Route route = queries.readyRoute(access());
    if (route == null) {
      return false;
    }
    if (read.tryHere(route, outlet.reader(), again)) {
      return true;
    }
    return read.goesElsewhere()
        ? read.tryForward(route, outlet.network(), again)
        : delivery.tryForward(route, outlet);
  }

  public void submit(long nowNanos) {
    Route route = queries.readyRoute(access());
    if (route == null || !read.tryHere(route, queries.deliveries.port.reader(), sendToLeader)) {
      queries.deliveries.port.scheduler().submit(this, nowNanos);
    }
  }

  /** Whether a host may have answered it outside its object. */
  public boolean isLoneRead() {
    return read.isLoneRead();
  }

  /** False if a host may still look at it, or at its requests. */
  public boolean isReusable() {
    return delivery.isReusable() && !guard.isSpoiled();
  }

  @Override
  public Tenant tenant() {
    return access().tenant();
  }

  @Override
  public boolean continuesStream() {
    return !delivery.baton.isEmpty();
  }

  @Override
  public void refuse(Failure overloaded) {
    guard.run(() -> listener.onFailure(overloaded));
  }

  @Override
  public void run() {
    guard.run(takeTurn);
  }

  private void takeTurn() {
    Route route = queries.readyRoute(access());
    if (route == null) {
      search();
    } else {
      sendAlong(route);
    }
  }

  private void sendAlong(Route route) {
    if (!read.tryHere(route, queries.deliveries.port.reader(), sendToLeader)
        && !read.tryElsewhere(route, sendToLeader)) {
      delivery.send(route, loop.nanoTime());
    }
  }

  private void sendToLeader() {
    delivery.send(delivery.route, loop.nanoTime());
  }

  /** See {@link QueryCall#isWanted}. */
  boolean isWanted() {
    return client().isAwaited() && !queries.isRevoked(access());
  }

  @Override
  public Client client() {
    owner.check();
    return requireNonNull(client);
  }

  @Override
  public @Nullable Failure revocation() {
    return queries.revocation(access());
  }

  @Override
  public void onDelivered(String node, Buffer answer) {
    if (trial == null) {
      listener.onAnswer(delivery.route, node, answer);
    } else {
      servedBy = node;
      endTrial().complete(answer.take());
    }
  }

  @Override
  public void onUndelivered(Failure failure) {
    if (trial != null) {
      endTrial().completeExceptionally(failure);
    } else if (failure.code() == Code.NOT_FOUND || Forwarding.mayBeElsewhere(failure)) {
      access().lastRoute = null;
      refusal = failure;
      search();
    } else {
      listener.onFailure(failure);
    }
  }

  @Override
  public void closeStream() {
    Access holder = access();
    String baton = delivery.baton;
    loop.execute(() -> queries.run(holder, baton, Queries.closeRequest(), Queries.THE_EDGE));
  }

  private void search() {
    Futures.on(
        loop,
        queries.onObject(access(), this::tryRoute),
        answer -> guard.run(() -> onFound(answer)),
        failure -> guard.run(() -> onNotFound(failure)));
  }

  private void onFound(Buffer answer) {
    access().lastRoute = delivery.route;
    listener.onAnswer(delivery.route, servedBy, answer);
  }

  private void onNotFound(Failure failure) {
    refusal = null;
    listener.onFailure(failure);
  }

  /** No step of the pipeline runs any more, so the node's loop can have what is left of it. */
  private void breakOff(Failure failure) {
    owner.giveUp();
    loop.execute(delivery::withdraw);
    listener.onBroken(failure);
  }

  private CompletableFuture<Buffer> tryRoute(Route route) {
    Failure known = refusal;
    refusal = null;
    if (known != null && route.equals(delivery.route)) {
      return failedFuture(known);
    }
    CompletableFuture<Buffer> outcome = new CompletableFuture<>();
    trial = outcome;
    // The search's futures would swallow a broken invariant.
    loop.runOrHalt(() -> guard.run(() -> sendAlong(route)));
    return outcome;
  }

  private CompletableFuture<Buffer> endTrial() {
    CompletableFuture<Buffer> outcome = requireNonNull(trial);
    trial = null;
    return outcome;
  }

  @Override
  public Access access() {
    owner.check();
    return requireNonNull(access);
  }
}
