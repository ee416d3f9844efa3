package dev.flotilla.edge.manage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.auth.Claims;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.SharedRun;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.shard.Grant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/** Turns the source of a branch into the seed that it is born from. */
final class Branches {
  /** The source's share of a create's 3 s. */
  private static final Duration PATIENCE = Duration.ofMillis(1_800);

  /** Between the snapshots of one source. A near leader would answer too soon for any sharing. */
  private static final Duration SNAPSHOT_PAUSE = Duration.ofMillis(2);

  /** A repeat that comes later begins anew. Its shard keeps an unused copy for no longer. */
  private static final Duration RESUMABLE = Duration.ofMinutes(2);

  private static final int TRACKED_SOURCES = 1_000;

  private record Wanted(DatabaseName source, NewDatabase.Source content, Grant grant) {}

  /**
   * Branches share a snapshot that is taken after they ask, so a template's leader hears of few of
   * them.
   */
  private final Cache<Wanted, SharedRun<Snapshot>> snapshots =
      Caches.bounded(TRACKED_SOURCES).build();

  private record Attempt(DatabaseName name, String idempotencyKey, Wanted wanted) {}

  /**
   * The snapshots of keyed calls that ended unknown while they were being copied. A repeat goes on
   * with the same one, or a busy source could never be branched to another site.
   */
  private final Cache<Attempt, Snapshot> unfinished;

  private final Loop loop;
  private final Reads reads;
  private final Locator locator;
  private final TemplateSpreader templates;

  Branches(NodeContext context, Reads reads, Locator locator, AccountCache accounts) {
    this.loop = context.loop();
    this.unfinished =
        Caches.bounded(TRACKED_SOURCES).ticker(loop::nanoTime).expireAfterWrite(RESUMABLE).build();
    this.reads = reads;
    this.locator = locator;
    this.templates = new TemplateSpreader(context, reads, locator, accounts);
  }

  /**
   * One call's search for its seed, which holds every write to the source that was acknowledged
   * before the call.
   */
  final class Branch {
    private final Attempt attempt;
    private final CreateDatabase.Builder create;
    private final Deadline deadline;
    private final CompletableFuture<Snapshot> snapshot;

    /** A branch adds the group of the source to {@code create}, once it has found the source. */
    Branch(
        Claims.Api account,
        CreateDatabase.Builder create,
        NewDatabase.Source source,
        Deadline deadline) {
      Wanted wanted =
          new Wanted(
              new DatabaseName(create.getAccount(), source.name()),
              source,
              account.grant().build());
      this.attempt =
          new Attempt(
              new DatabaseName(create.getAccount(), create.getName()),
              create.getIdempotencyKey(),
              wanted);
      this.create = create;
      this.deadline = deadline;
      Snapshot earlier = unfinished.asMap().remove(attempt);
      this.snapshot =
          earlier != null
              ? completedFuture(earlier)
              : requireNonNull(
                      snapshots.get(
                          wanted, _ -> new SharedRun<>(loop, SNAPSHOT_PAUSE, () -> take(wanted))))
                  .join();
    }

    CompletableFuture<Seed> seed() {
      return inTime(
          snapshot.thenCompose(taken -> {
            create.setSourceGroup(taken.getGroup());
            return taken.getSchemaOnly()
                ? copiedTo(taken.getRoute().getShard())
                : completedFuture(templates.choose(attempt.wanted().source(), group(), taken));
          }),
          () ->
              snapshot.state() == Future.State.SUCCESS
                  ? stillCopying()
                  : Code.UNAVAILABLE.because("the source, " + sourceName() + ", is out of reach"));
    }

    /** For a group that is pinned away from the first seed. The copy goes on if time runs out. */
    CompletableFuture<Seed> seedInstead(Seed refused, int shard) {
      templates.forget(refused, attempt.wanted().source(), group(), snapshot.join());
      return inTime(copiedTo(shard), this::stillCopying);
    }

    private CompletableFuture<Seed> copiedTo(int shard) {
      return templates
          .required(attempt.wanted().source(), group(), snapshot.join(), shard)
          .exceptionally(thrown -> {
            throw copyFailed(Failure.of(thrown));
          });
    }

    /** A snapshot that has expired is no verdict on the call: a repeat takes another. */
    private static Failure copyFailed(Failure failure) {
      return failure.code() == Code.CONFLICT
          ? Code.UNAVAILABLE.because(failure.getMessage())
          : failure;
    }

    private Failure stillCopying() {
      String state = sourceName() + " is still being copied; repeat the call";
      if (attempt.idempotencyKey().isEmpty()) {
        return Code.UNAVAILABLE.because(
            state + ", with an Idempotency-Key or a timestamp if the source is being written to");
      }
      unfinished.put(attempt, snapshot.join());
      return Code.OUTCOME_UNKNOWN.because(state + " with the same Idempotency-Key");
    }

    private CompletableFuture<Seed> inTime(CompletableFuture<Seed> found, Supplier<Failure> late) {
      CompletableFuture<Seed> seed =
          found.thenApply(chosen ->
              chosen.toBuilder()
                  .setParent(sourceName())
                  .setParentId(snapshot.join().getRoute().getId())
                  .build());
      return Futures.within(loop, deadline.until(PATIENCE), seed, late);
    }

    /** A source's group that is not pinned allows the same shards as the default group. */
    private String group() {
      return create.getGroup().isEmpty() ? create.getSourceGroup() : create.getGroup();
    }

    private String sourceName() {
      return attempt.wanted().source().name();
    }
  }

  private CompletableFuture<Snapshot> take(Wanted wanted) {
    TakeSnapshot.Builder request = wanted.content().request(wanted.grant());
    return locator
        .call(
            wanted.source(),
            route ->
                reads.fromShard(
                    route.getShard(), CopyCalls.SNAPSHOT, request.setRoute(route).build()))
        .thenApply(taken ->
            taken.toBuilder()
                .setSchemaOnly(
                    wanted.content().schemaOnly() && taken.getRevision().getPageCount() > 0)
                .build());
  }
}
