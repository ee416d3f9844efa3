package dev.flotilla.edge.manage;

import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.GroupCache;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Turns the source of a branch into the seed that it is born from. */
final class Branches {
  /** The source's share of a create's 3 s. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Loop loop;
  private final Reads reads;
  private final Locator locator;
  private final Templates templates;

  Branches(NodeContext context, Reads reads, Locator locator, GroupCache groups) {
    this.loop = context.loop();
    this.reads = reads;
    this.locator = locator;
    this.templates = new Templates(context, reads, groups);
  }

  /** The seed holds every write to the source that was acknowledged before this call. */
  CompletableFuture<Seed> seed(long account, String group, NewDatabase.Source source) {
    TakeSnapshot.Builder request =
        TakeSnapshot.newBuilder().setGrant(Grant.newBuilder().setAccount(account));
    source.at().ifPresent(time -> request.setAtMillis(time.toEpochMilli()));
    CompletableFuture<Seed> seed =
        locator
            .call(
                new DatabaseName(account, source.name()),
                route ->
                    reads.fromShard(
                        route.getShard(), CopyCalls.SNAPSHOT, request.setRoute(route).build()))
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
}
