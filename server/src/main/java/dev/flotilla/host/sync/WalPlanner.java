package dev.flotilla.host.sync;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.Cache;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.sync.SyncPlan;
import dev.flotilla.wire.sync.SyncStep;
import dev.flotilla.wire.sync.WalPlace;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes up a write-ahead log for each libSQL replica.
 *
 * <p>Such a replica says only its generation and its count of frames. So each has generations of
 * its own, and the shard logs what each count stands for before the replica gets there. A place
 * that means nothing here gets every page, which is right whatever the replica holds.
 *
 * <p>libSQL runs a script locally if its parser lacks one of the statements, so each step marks the
 * replica's file as read-only. A step notes that, since it must be repeated byte for byte.
 */
final class WalPlanner {
  /** A replica empties its log only when a generation ends. This is SQLite's own threshold. */
  private static final int GENERATION_FRAMES = 1_000;

  /** A replica asks until it has everything, which under steady writes would be never. */
  private static final int MAX_STEPS_IN_A_ROW = 3;

  /**
   * A step from an unknown place skips these, where copies of the replica's files may be, unknown
   * too.
   */
  private static final int SKIPPED_FRAMES = 256;

  /** A recovered replica leaves a generation's start by a random number of frames below this. */
  private static final int SCATTERED_FRAMES = 64;

  private static final int READ_ONLY_LEVEL = 7;
  private static final int MAX_CHASES = 4_096;
  private static final ContentId UNKNOWN = ContentId.getDefaultInstance();

  private record Wal(long sequence, int generation) {}

  /** The steps that a replica has been sent since it was last told that there are none. */
  private record Chase(int frames, int steps, boolean isUncommitted) {}

  private final NodeContext context;
  private final ShardLeader leader;
  private final Cache<Wal, Chase> chases = Caches.bounded(MAX_CHASES).build();

  WalPlanner(NodeContext context, ShardLeader leader) {
    this.context = context;
    this.leader = leader;
  }

  CompletableFuture<SyncPlan.Builder> firstFile(SyncSource source, int generation) {
    return begin(source, generation, source.latest(), /* isRecovered= */ false)
        .thenCompose(start ->
            source
                .toKept(UNKNOWN, start)
                .thenApply(whole -> {
                  if (!source.idOf(whole).equals(start)) {
                    throw Code.CONFLICT.because(
                        "that generation began too long ago; ask info for a new one");
                  }
                  return source
                      .plan(whole)
                      .setIsReadOnly(isReadOnlyAt(source, startOf(generation)));
                }));
  }

  CompletableFuture<SyncPlan.Builder> frames(SyncSource source, WalPlace place) {
    Wal wal = new Wal(source.route.getSequence(), place.getGeneration());
    Chase last = chases.asMap().remove(wal);
    Chase chase =
        last != null && last.frames() == place.getFrames()
            ? last
            : new Chase(place.getFrames(), 0, false);
    if (chase.isUncommitted()) {
      return completedFuture(source.nothingToSend());
    }
    return nextStep(source, place)
        .thenApply(plan -> {
          if (plan.hasSnapshot()) {
            chases.put(wal, goOn(chase, plan, source.latest()));
          }
          return plan;
        });
  }

  /**
   * Ends a long chase with an uncommitted frame. No sync begins after one, so a request from there
   * is owed no later write. The replica drops that frame once it is told that there are no more.
   */
  private static Chase goOn(Chase chase, SyncPlan.Builder plan, ContentId latest) {
    boolean ends = chase.steps() + 1 >= MAX_STEPS_IN_A_ROW && plan.getContent().equals(latest);
    plan.setTrailingFrames(ends ? 1 : 0);
    return new Chase(chase.frames() + SyncCalls.frameCount(plan), chase.steps() + 1, ends);
  }

  private CompletableFuture<SyncPlan.Builder> nextStep(SyncSource source, WalPlace place) {
    ContentId base = baseAt(source, place);
    Optional<SyncStep> sentBefore =
        steps(source, place.getGeneration()).reversed().stream()
            .filter(it -> it.getFromFrames() == place.getFrames() && !it.getEnd().equals(place))
            .findFirst();
    if (sentBefore.isPresent()) {
      return mayBeForgottenCopy(source, sentBefore.get())
          ? newStep(source, place, UNKNOWN)
          : repeat(source, place, base, sentBefore.get());
    }
    if (place.getFrames() < GENERATION_FRAMES
        || contentAt(source, place).equals(UNKNOWN)
        || lacksMark(source, place)) {
      return newStep(source, place, base);
    }
    return begin(source, place.getGeneration() + 1, base, isRecovered(source, place))
        .thenCompose(start ->
            start.equals(base)
                ? completedFuture(source.nothingToSend().setGenerationHasEnded(true))
                : newStep(source, place, base));
  }

  /**
   * Whether a replica that asks for this step again may have come to its start before we forgot its
   * name, and so hold anything. Most copies rest at the start of a generation.
   */
  private boolean mayBeForgottenCopy(SyncSource source, SyncStep step) {
    WalPlace end = step.getEnd();
    return step.getIsRecovered()
        && (step.getFromFrames() == 0
            || steps(source, end.getGeneration()).stream()
                .anyMatch(next -> next.getFromFrames() == end.getFrames()));
  }

  private boolean isRecovered(SyncSource source, WalPlace place) {
    return baseAt(source, place).equals(UNKNOWN)
        || steps(source, place.getGeneration()).stream().anyMatch(SyncStep::getIsRecovered);
  }

  /** A request from there could not be told from that of a forgotten copy. */
  private boolean mustLeave(SyncSource source, WalPlace place) {
    return place.getFrames() == 0 && isRecovered(source, place);
  }

  /**
   * A replica that was killed before it noted a step compares the frames with those that it has.
   */
  private CompletableFuture<SyncPlan.Builder> repeat(
      SyncSource source, WalPlace place, ContentId base, SyncStep step) {
    return source
        .toKept(base, step.getContent())
        .thenCompose(difference ->
            source.idOf(difference).equals(step.getContent()) && padding(difference, step) >= 0
                ? completedFuture(plan(source, difference, step))
                : newStep(source, place, base));
  }

  private CompletableFuture<SyncPlan.Builder> newStep(
      SyncSource source, WalPlace place, ContentId base) {
    if (base.equals(source.latest()) && !mustLeave(source, place) && !lacksMark(source, place)) {
      return completedFuture(source.nothingToSend());
    }
    int skipped =
        (base.equals(UNKNOWN) ? SKIPPED_FRAMES : 0)
            + (mustLeave(source, place) ? context.random().nextInt(SCATTERED_FRAMES) : 0);
    return source
        .toLatest(base)
        .thenCompose(difference -> logStep(source, place, skipped, difference));
  }

  private CompletableFuture<SyncPlan.Builder> logStep(
      SyncSource source, WalPlace place, int skipped, Difference difference) {
    WalPlace.Builder end =
        place.toBuilder().setFrames(place.getFrames() + skipped + difference.pageCount());
    while (!contentAt(source, end.build()).equals(UNKNOWN)) {
      end.setFrames(end.getFrames() + 1);
    }
    SyncStep step =
        SyncStep.newBuilder()
            .setFromFrames(place.getFrames())
            .setEnd(end)
            .setContent(source.idOf(difference))
            .setIsRecovered(isRecovered(source, place))
            .setIsReadOnly(marksFiles())
            .build();
    return log(source, step)
        .thenCompose(logged ->
            // A copy of the replica's files may have taken that place meanwhile.
            logged.equals(step.getContent())
                ? completedFuture(plan(source, difference, step))
                : logStep(source, place, skipped, difference));
  }

  /** Gives what a generation starts with, which is {@code content} unless it has begun before. */
  private CompletableFuture<ContentId> begin(
      SyncSource source, int generation, ContentId content, boolean isRecovered) {
    WalPlace start = startOf(generation);
    return steps(source, generation).isEmpty()
        ? log(
            source,
            SyncStep.newBuilder()
                .setEnd(start)
                .setContent(content)
                .setIsRecovered(isRecovered)
                .setIsReadOnly(marksFiles())
                .build())
        : completedFuture(contentAt(source, start));
  }

  /** Gives what the step's end then stands for. */
  private CompletableFuture<ContentId> log(SyncSource source, SyncStep step) {
    return source.log(step).thenApply(_ -> contentAt(source, step.getEnd()));
  }

  /**
   * A replica that is one frame past a step has that step's pages, but for page 1, which every step
   * sends. That frame may be an uncommitted one of an earlier leader's.
   */
  private Optional<SyncStep> baseStep(SyncSource source, WalPlace place) {
    return stepTo(source, place)
        .or(() ->
            place.getFrames() > 0
                ? stepTo(source, place.toBuilder().setFrames(place.getFrames() - 1).build())
                : Optional.empty());
  }

  private ContentId baseAt(SyncSource source, WalPlace place) {
    return baseStep(source, place).map(SyncStep::getContent).orElse(UNKNOWN);
  }

  private ContentId contentAt(SyncSource source, WalPlace place) {
    return stepTo(source, place).map(SyncStep::getContent).orElse(UNKNOWN);
  }

  private Optional<SyncStep> stepTo(SyncSource source, WalPlace place) {
    return steps(source, place.getGeneration()).stream()
        .filter(step -> step.getEnd().equals(place))
        .findAny();
  }

  private boolean marksFiles() {
    return leader.state().summary().getFormat() >= READ_ONLY_LEVEL;
  }

  /** Such a replica gets a step, though its database has not changed. */
  private boolean lacksMark(SyncSource source, WalPlace place) {
    return marksFiles() && !isReadOnlyAt(source, place);
  }

  private boolean isReadOnlyAt(SyncSource source, WalPlace place) {
    return baseStep(source, place).filter(SyncStep::getIsReadOnly).isPresent();
  }

  private SyncPlan.Builder plan(SyncSource source, Difference difference, SyncStep step) {
    return source
        .plan(difference)
        .setPaddingFrames(padding(difference, step))
        .setIsReadOnly(step.getIsReadOnly());
  }

  private static WalPlace startOf(int generation) {
    return WalPlace.newBuilder().setGeneration(generation).build();
  }

  private List<SyncStep> steps(SyncSource source, int generation) {
    return leader.state().syncSteps.of(source.route.getSequence(), generation);
  }

  private static int padding(Difference difference, SyncStep step) {
    return step.getEnd().getFrames() - step.getFromFrames() - difference.pageCount();
  }
}
