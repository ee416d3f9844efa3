package dev.flotilla.edge.manage;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Turns the source of a branch into the seed that it is born from. */
final class Branches {
  /** The source's share of a create's 3 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  /** Between the snapshots of one source. A near leader would answer too soon for any sharing. */
  private static final Duration SNAPSHOT_PAUSE = Duration.ofMillis(2);

  private static final int TRACKED_SOURCES = 1_000;

  private record Wanted(DatabaseName source, Optional<Instant> at) {}

  /**
   * Branches share a snapshot that is taken after they ask, so a template's leader hears of few of
   * them.
   */
  private final Cache<Wanted, SharedRun<Snapshot>> snapshots =
      Caches.bounded(TRACKED_SOURCES).build();

  private final Loop loop;
  private final Reads reads;
  private final Locator locator;
  private final Templates templates;

  Branches(NodeContext context, Reads reads, Locator locator, AccountCache accounts) {
    this.loop = context.loop();
    this.reads = reads;
    this.locator = locator;
    this.templates = new Templates(context, reads, accounts);
  }

  /** The seed holds every write to the source that was acknowledged before this call. */
  CompletableFuture<Seed> seed(long account, String group, NewDatabase.Source source) {
    Wanted wanted = new Wanted(new DatabaseName(account, source.name()), source.at());
    CompletableFuture<Seed> seed =
        requireNonNull(
                snapshots.get(
                    wanted, _ -> new SharedRun<>(loop, SNAPSHOT_PAUSE, () -> take(wanted))))
            .join()
            .thenApply(snapshot -> templates.choose(account, group, snapshot))
            .thenApply(chosen -> chosen.toBuilder().setParent(source.name()).build());
    Loop.Timer timer =
        loop.schedule(
            PATIENCE,
            () ->
                seed.completeExceptionally(
                    Code.UNAVAILABLE.because(
                        "the source, " + source.name() + ", is out of reach")));
    return seed.whenComplete((_, _) -> timer.cancel());
  }

  private CompletableFuture<Snapshot> take(Wanted wanted) {
    TakeSnapshot.Builder request =
        TakeSnapshot.newBuilder()
            .setGrant(Grant.newBuilder().setAccount(wanted.source().account()));
    wanted.at().ifPresent(time -> request.setAtMillis(time.toEpochMilli()));
    return locator.call(
        wanted.source(),
        route ->
            reads.fromShard(route.getShard(), CopyCalls.SNAPSHOT, request.setRoute(route).build()));
  }
}
