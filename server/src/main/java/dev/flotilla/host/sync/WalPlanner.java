package dev.flotilla.host.sync;

import static dev.flotilla.host.sync.WalLog.after;
import static dev.flotilla.host.sync.WalLog.startOf;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.sync.Chases.Chase;
import dev.flotilla.host.sync.Chases.Sent;
import dev.flotilla.host.sync.PageDiffer.Difference;
import dev.flotilla.protocol.SyncCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.change.ContentId;
import dev.flotilla.wire.sync.SyncPlan;
import dev.flotilla.wire.sync.SyncStep;
import dev.flotilla.wire.sync.WalPlace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Makes up a write-ahead log for the libSQL replica that has sent one request.
 *
 * <p>Such a replica says only its generation and its count of frames. So each has generations of
 * its own, and the shard logs what each count stands for before the replica gets there. A place
 * that means nothing here gets every page, which is right whatever the replica holds.
 *
 * <p>Several connections may share one file, each with a place of its own. The client compares a
 * frame whose number its log has, appends any other, and empties the log when a generation ends. So
 * only the newest generation gets frames, and no transaction ends at a content that is outdated.
 *
 * <p>libSQL runs a script locally if its parser lacks one of the statements, so each step marks the
 * replica's file as read-only. A step notes that, since it must be repeated byte for byte.
 */
final class WalPlanner {
  /** A replica empties its log only when a generation ends. This is SQLite's own threshold. */
  private static final int GENERATION_FRAMES = 1_000;

  /** A replica asks until it has everything, which under steady writes would be never. */
  private static final int MAX_ANSWERS_IN_A_ROW = 3;

  /**
   * A step from an unknown place skips these, where copies of the replica's files may be, unknown
   * too.
   */
  private static final int SKIPPED_FRAMES = 256;

  /** A recovered replica leaves a generation's start by a random number of frames below this. */
  private static final int SCATTERED_FRAMES = 64;

  private static final int READ_ONLY_LEVEL = 7;
  private static final ContentId UNKNOWN = ContentId.getDefaultInstance();

  private final NodeContext context;
  private final Chases chases;
  private final SyncSource source;
  private final WalLog log;
  private final boolean marksFiles;

  WalPlanner(NodeContext context, ShardLeader leader, Chases chases, SyncSource source) {
    this.context = context;
    this.chases = chases;
    this.source = source;
    this.log = new WalLog(leader.state().syncSteps, source.route.getSequence());
    this.marksFiles = leader.state().summary().getFormat() >= READ_ONLY_LEVEL;
  }

  CompletableFuture<SyncPlan.Builder> firstFile(int generation) {
    WalPlace start = startOf(generation);
    return begin(generation, SyncStep.newBuilder().setContent(source.latest()), marksFiles)
        .thenCompose(_ -> source.toKept(UNKNOWN, baseAt(start)))
        .thenApply(whole -> {
          if (!source.idOf(whole).equals(baseAt(start))) {
            throw Code.CONFLICT.because(
                "that generation began too long ago; ask info for a new one");
          }
          return source.plan(whole).setIsReadOnly(isReadOnlyAt(start));
        });
  }

  CompletableFuture<SyncPlan.Builder> frames(WalPlace place) {
    Chase last = chases.onRequest(log.sequence(), place).orElse(new Chase(place, Sent.FRAMES, 0));
    return switch (last.sent()) {
      case LAST_FRAMES -> completedFuture(source.nothingToSend());
      case NUDGE ->
          throw Code.CONFLICT.because(
              "the replica's file is busy; try again, and open it with only one connection");
      case FRAMES, END_OF_GENERATION ->
          next(place).thenApply(plan -> send(plan, place, last.answers()));
    };
  }

  /**
   * Ends a long chase with an uncommitted frame. No sync begins after one, so a request from there
   * is owed no later write. The replica drops that frame once it is told that there are no more.
   *
   * <p>A connection that has once found the file locked keeps a reader's lock until it next stores
   * a frame. No log can be emptied meanwhile, so every other try to end a generation is a nudge.
   */
  private SyncPlan.Builder send(SyncPlan.Builder plan, WalPlace from, int answers) {
    long sequence = log.sequence();
    if (plan.hasSnapshot()) {
      SyncPlan.Builder last =
          plan.getLaterCount() == 0 ? plan : plan.getLaterBuilderList().getLast();
      boolean ends =
          answers + 1 >= MAX_ANSWERS_IN_A_ROW && last.getContent().equals(source.latest());
      last.setTrailingFrames(ends ? 1 : 0);
      Chase chase = new Chase(from, ends ? Sent.LAST_FRAMES : Sent.FRAMES, answers + 1);
      chases.onSent(sequence, chase, after(from, SyncCalls.frameCount(plan)));
    } else if (plan.getGenerationHasEnded() && chases.failedToEnd(sequence, from)) {
      plan.setTrailingFrames(1);
      chases.onSent(sequence, new Chase(from, Sent.NUDGE, answers), after(from, 1));
    } else if (plan.getGenerationHasEnded()) {
      Chase chase = new Chase(from, Sent.END_OF_GENERATION, 0);
      chases.onSent(sequence, chase, startOf(from.getGeneration() + 1));
    }
    return plan;
  }

  private CompletableFuture<SyncPlan.Builder> next(WalPlace place) {
    int generation = place.getGeneration();
    boolean isKnown = log.stepTo(place).isPresent();
    if (!isKnown && (log.baseStep(place).isPresent() || !log.goesPast(place))) {
      // It may be within a transaction, where the end of a generation would crash the client.
      return newStep(place, /* mayBranch= */ true).thenApply(WalPlanner::unlessOutrun);
    }
    ContentId base = baseAt(place);
    if (!isKnown || (!base.equals(UNKNOWN) && log.mayHoldForgottenCopy(place))) {
      return sendOn(place, UNKNOWN, /* isMarked= */ false);
    }
    // One that passes a generation's start may have less than what that stands for.
    boolean stays = place.getFrames() > 0 && chases.hasReprieve(log.sequence(), generation);
    if ((!stays && !log.steps(generation + 1).isEmpty())
        || chases.failedToStore(log.sequence(), place)) {
      return sendOn(place, base, /* isMarked= */ false);
    }
    List<SyncStep> missed = log.stepsAfter(place);
    if (!missed.isEmpty()) {
      return repeat(place, missed, new ArrayList<>());
    }
    return place.getFrames() < GENERATION_FRAMES
            || stays
            || lacksMark(place)
            || awaitsOthers(generation)
        ? newStep(place, /* mayBranch= */ false).thenApply(WalPlanner::unlessOutrun)
        : sendOn(place, base, marksFiles);
  }

  /**
   * Whether a generation has lately begun from an old content, for a connection that lagged. Were
   * it to end before the others have come, they would begin another, and so on for ever.
   */
  private boolean awaitsOthers(int generation) {
    return log.stepTo(startOf(generation))
        .map(SyncStep::getContent)
        .filter(start ->
            start.equals(UNKNOWN)
                || log.steps(generation - 1).stream()
                    .anyMatch(it -> it.getContent().getVersion() > start.getVersion()))
        .isPresent();
  }

  /**
   * Ends a replica's generation, which is right whatever its log holds. It may be a copy that has
   * no more than {@code base}, so the newest generation must start from no more than that.
   */
  private CompletableFuture<SyncPlan.Builder> sendOn(
      WalPlace place, ContentId base, boolean isMarked) {
    int newest = log.newestGeneration(place);
    Optional<ContentId> start =
        log.stepTo(startOf(newest))
            .filter(_ -> newest > place.getGeneration())
            .map(SyncStep::getContent);
    SyncPlan.Builder ended = source.nothingToSend().setGenerationHasEnded(true);
    if (start.filter(it -> it.equals(UNKNOWN) || it.equals(base)).isPresent()) {
      return completedFuture(ended);
    }
    return source
        .keeps(base)
        .thenCompose(isKept -> {
          if (isKept && start.filter(it -> it.getVersion() <= base.getVersion()).isPresent()) {
            return completedFuture(ended);
          }
          ContentId content = isKept ? base : UNKNOWN;
          SyncStep.Builder step =
              SyncStep.newBuilder().setContent(content).setIsRecovered(log.isRecovered(newest));
          // Another may begin that generation first.
          return begin(newest + 1, step, isMarked)
              .thenCompose(_ -> sendOn(place, content, isMarked));
        });
  }

  /**
   * Sends steps again, byte for byte, since the replica's log may have them. They and a new step
   * are one transaction, since that log may also lack them while its file has a later content.
   */
  private CompletableFuture<SyncPlan.Builder> repeat(
      WalPlace place, List<SyncStep> steps, List<SyncPlan.Builder> plans) {
    if (plans.size() == steps.size()) {
      return newStep(steps.getLast().getEnd(), /* mayBranch= */ false)
          .thenApply(latest -> {
            latest.filter(SyncPlan.Builder::hasSnapshot).ifPresent(plans::add);
            plans.subList(1, plans.size()).forEach(plans.getFirst()::addLater);
            return plans.getFirst();
          });
    }
    SyncStep step = steps.get(plans.size());
    ContentId base = plans.isEmpty() ? baseAt(place) : plans.getLast().getContent();
    return source
        .toKept(base, step.getContent())
        .thenCompose(difference ->
            plan(difference, step).map(plans::add).isPresent()
                ? repeat(place, steps, plans)
                : sendOn(place, baseAt(place), /* isMarked= */ false));
  }

  /** Empty if another connection's step has come first. */
  private CompletableFuture<Optional<SyncPlan.Builder>> newStep(WalPlace place, boolean mayBranch) {
    ContentId base = baseAt(place);
    boolean isForgotten = log.baseStep(place).isEmpty();
    boolean isRecovered = isForgotten || log.isRecovered(place.getGeneration());
    // A request from there could not be told from that of a forgotten copy.
    boolean mustLeave = isRecovered && place.getFrames() == 0;
    if (base.equals(source.latest()) && !mustLeave && !lacksMark(place)) {
      return completedFuture(Optional.of(source.nothingToSend()));
    }
    int skipped =
        (isForgotten ? SKIPPED_FRAMES : 0)
            + (mustLeave ? context.random().nextInt(SCATTERED_FRAMES) : 0);
    return source
        .toLatest(base)
        .thenCompose(difference -> {
          WalPlace end = freePlace(place, skipped + difference.pageCount());
          SyncStep step =
              SyncStep.newBuilder()
                  .setFromFrames(place.getFrames())
                  .setEnd(end)
                  .setContent(source.idOf(difference))
                  .setIsRecovered(isRecovered)
                  .setIsReadOnly(marksFiles)
                  .build();
          boolean isOutrun = !mayBranch && log.stepFrom(place).isPresent();
          return (isOutrun ? CompletableFuture.<Void>completedFuture(null) : source.log(step))
              .thenApply(_ ->
                  (mayBranch ? log.stepTo(end).filter(step::equals) : log.stepFrom(place))
                      .flatMap(logged -> plan(difference, logged)));
        });
  }

  private static SyncPlan.Builder unlessOutrun(Optional<SyncPlan.Builder> plan) {
    return plan.orElseThrow(
        () -> Code.UNAVAILABLE.because("another connection of this replica has just synced"));
  }

  private WalPlace freePlace(WalPlace from, int leastFrames) {
    WalPlace end = after(from, leastFrames);
    while (log.stepTo(end).isPresent()) {
      end = after(end, 1);
    }
    return end;
  }

  /** Logs what a generation starts with, unless it has begun before. */
  private CompletableFuture<Void> begin(int generation, SyncStep.Builder start, boolean isMarked) {
    return log.steps(generation).isEmpty()
        ? source.log(start.setEnd(startOf(generation)).setIsReadOnly(isMarked).build())
        : completedFuture(null);
  }

  /** Empty if that difference is not the step's. */
  private Optional<SyncPlan.Builder> plan(Difference difference, SyncStep step) {
    int padding = step.getEnd().getFrames() - step.getFromFrames() - difference.pageCount();
    return source.idOf(difference).equals(step.getContent()) && padding >= 0
        ? Optional.of(
            source.plan(difference).setPaddingFrames(padding).setIsReadOnly(step.getIsReadOnly()))
        : Optional.empty();
  }

  private ContentId baseAt(WalPlace place) {
    return log.baseStep(place).map(SyncStep::getContent).orElse(UNKNOWN);
  }

  /** Such a replica gets a step, though its database has not changed. */
  private boolean lacksMark(WalPlace place) {
    return marksFiles && !isReadOnlyAt(place);
  }

  private boolean isReadOnlyAt(WalPlace place) {
    return log.baseStep(place).filter(SyncStep::getIsReadOnly).isPresent();
  }
}
