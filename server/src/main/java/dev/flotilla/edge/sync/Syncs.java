package dev.flotilla.edge.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.edge.Edge;
import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.CheckedPieces;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transfer.Transfers;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.sync.PlanSync;
import dev.flotilla.wire.sync.SyncPlan;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Fetches what embedded replicas lack from their databases' leaders. Use it on the node's loop
 * only.
 */
public final class Syncs {
  /** This timeout outlasts a failover, and a look through a large database. */
  private static final Duration PLAN_TIMEOUT = Duration.ofSeconds(30);

  private final Edge edge;
  private final Transfers transfers;

  public Syncs(Edge edge, Transfers transfers) {
    this.edge = edge;
    this.transfers = transfers;
  }

  public CompletableFuture<SyncPlan> plan(Access access, PlanSync.Builder request) {
    ShardClient shards = edge.shards();
    return edge.queries()
        .onObject(
            access,
            route -> {
              request
                  .setRoute(route)
                  .setGrant(access.grant())
                  .setEra(shards.directory().era(route.getShard()));
              return Futures.unavailableIfLost(
                  shards.read(route.getShard(), SyncCalls.PLAN, request.build(), PLAN_TIMEOUT));
            });
  }

  /**
   * For a replica that has {@code revision}. If that is the latest, it waits a while for a commit.
   */
  public CompletableFuture<SyncPlan> planPull(
      Access access, PulledRevision revision, Duration patience) {
    PlanSync.Builder request =
        PlanSync.newBuilder().setContent(revision.content()).setPuller(revision.puller());
    CompletableFuture<Void> commit =
        patience.isZero()
            ? completedFuture(null)
            : awaitCommit(access, revision.content(), patience);
    return commit.thenCompose(_ -> plan(access, request));
  }

  /** The plan's pages, which break off soon after the access has ended. */
  public Pieces pages(Access access, SyncPlan plan) {
    return checked(access, plan, read(access, plan));
  }

  /** The same for all of its steps, as libSQL takes them. */
  public Pieces frames(Access access, SyncPlan plan) {
    return checked(access, plan, new WalFrames(plan, step -> read(access, step)));
  }

  private Pieces read(Access access, SyncPlan plan) {
    Access pinned = access.pinnedTo(plan.getSnapshot().getRoute());
    return transfers.pages(
        plan.getSnapshot(), plan.getPagesList(), edge.queries().whereabouts(pinned));
  }

  private Pieces checked(Access access, SyncPlan plan, Pieces download) {
    Loop loop = edge.context().loop();
    Access pinned = access.pinnedTo(plan.getSnapshot().getRoute());
    return new CheckedPieces(loop, download, loop.nanoTime(), () -> edge.queries().recheck(pinned));
  }

  private CompletableFuture<Void> awaitCommit(Access access, ContentId content, Duration patience) {
    return edge.subscriptions()
        .listen(access, content)
        .thenCompose(listener -> {
          CompletableFuture<Void> end = new CompletableFuture<>();
          Loop.Timer timer = edge.context().loop().schedule(patience, () -> end.complete(null));
          Futures.whileTrue(() -> !listener.hasNews(), listener::news).thenAccept(end::complete);
          return end.thenRun(timer::cancel).thenRun(listener::close);
        });
  }
}
