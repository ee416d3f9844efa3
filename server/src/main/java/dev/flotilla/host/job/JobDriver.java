package dev.flotilla.host.job;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobRules;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.job.TargetStates;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.job.JobCommand;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobTarget;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.RunJob;
import dev.flotilla.wire.job.TargetState;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes one round of a job to its end, from its ledger shard's leader. Each data shard gets one
 * chunk of targets at a time, so a slow or absent shard holds up no other.
 *
 * <p>A target is logged as started before it is sent, and stays so until its shard has said what
 * became of it. A driver can therefore be lost at any point: its successor asks for the started
 * targets again, and a database that has had the job says so. A chunk that its sender has given up
 * runs nothing; see {@link JobRunner}.
 */
final class JobDriver {
  // A chunk has twice the targets that its shard reached of the last one, within these bounds.
  private static final int SMALLEST_CHUNK = 16;
  private static final int LARGEST_CHUNK = 256;

  /** All the rows of a chunk come back in one answer, which this keeps to 8 MiB. */
  private static final int LARGEST_CHUNK_OF_ROWS = 32;

  /** Before a target or a shard that could not be reached is tried again. */
  private static final Duration PAUSE = Duration.ofMillis(200);

  /** Between two pages of targets, so that reading them leaves the core to queries. */
  private static final Duration READING_REST = Duration.ofMillis(10);

  /** Added to a request's running time, for a chunk's waits and its commits. */
  private static final Duration SLACK = Duration.ofSeconds(10);

  private static final class Lane {
    final Deque<JobTarget> started = new ArrayDeque<>();
    final Deque<JobTarget> waiting = new ArrayDeque<>();
    int chunkSize = SMALLEST_CHUNK;
    boolean isBusy;
    boolean isStalled;

    /** Whether it is getting on, and has the targets of its next chunk. */
    boolean isStocked() {
      return isBusy && !isStalled && waiting.size() >= LARGEST_CHUNK;
    }
  }

  private final NodeContext context;
  private final ShardClient shards;
  private final JobCatalog catalog;
  private final JobLog log;
  private final JobRecord first;

  /** What all of its chunks have in common. */
  private final RunJob template;

  private final TargetReader reader;

  /** By data shard. One that has just had a chunk comes last. */
  private final SequencedMap<Integer, Lane> lanes = new LinkedHashMap<>();

  /** The chunks whose calls have not ended. */
  private final Set<Long> awaited = new HashSet<>();

  /** The targets whose start is on its way to the log. */
  private int starting;

  /** The targets that are out and not yet logged, but for the first of each chunk. */
  private int furtherTargets;

  private boolean mayRead;
  private boolean hasFailed;

  JobDriver(
      NodeContext context, ShardClient shards, JobCatalog catalog, JobLog log, JobRecord job) {
    this.context = context;
    this.shards = shards;
    this.catalog = catalog;
    this.log = log;
    this.first = job;
    this.template = templateOf(log, job);
    this.reader = new TargetReader(log.jobs(), job);
  }

  private static RunJob templateOf(JobLog log, JobRecord job) {
    RunJob.Builder run =
        RunJob.newBuilder()
            .setRef(job.getRef())
            .setTerms(job.getTerms())
            .setIncarnation(JobRules.incarnationOf(job))
            .setByOperator(job.getByOperator())
            .setScript(log.jobs().script(job.getRef()));
    if (JobRules.isMigration(job.getTerms())
        && job.getLedgerEra() < log.ledger().replica().wholeSinceEra()) {
      run.setIsSetBack(true);
      log.jobs().ofAccount(job.getRef().getAccount()).stream()
          .filter(it -> it.getNumber() < job.getNumber())
          .forEach(it -> run.addEarlierJobs(it.getRef().getId()));
    }
    return run.build();
  }

  void start() {
    readOn();
  }

  private void readOn() {
    mayRead = false;
    then(
        context.offload(reader::next),
        targets -> {
          targets.forEach(this::enqueue);
          dispatch();
          if (reader.hasMore()) {
            context.loop().schedule(READING_REST, this::onRested);
          }
        });
  }

  private void onRested() {
    mayRead = true;
    dispatch();
  }

  /** False once it has stopped for good. A job that is still under way then needs a new driver. */
  boolean isAlive() {
    return job().isPresent();
  }

  boolean awaits(long chunk) {
    return isAlive() && awaited.contains(chunk);
  }

  private Optional<JobRecord> job() {
    return hasFailed || !log.isCurrent()
        ? Optional.empty()
        : log.jobs()
            .find(first.getRef())
            .filter(it -> JobRules.incarnationOf(it) == template.getIncarnation())
            .filter(it -> it.getRound() == first.getRound());
  }

  private void enqueue(JobTarget target) {
    Lane lane = lanes.computeIfAbsent(target.getRoute().getShard(), _ -> new Lane());
    (target.getState() == TargetState.STARTED ? lane.started : lane.waiting).addLast(target);
  }

  private void dispatch() {
    JobRecord job = job().orElse(null);
    if (job == null) {
      return;
    }
    for (int shard : List.copyOf(lanes.keySet())) {
      Lane lane = requireNonNull(lanes.get(shard));
      if (lane.isBusy) {
        continue;
      }
      int size = chunkSize(job, lane);
      List<JobTarget> chunk = take(lane.started, size);
      List<JobTarget> fresh =
          take(lane.waiting, Math.min(size - chunk.size(), JobRules.room(job) - starting));
      chunk.addAll(fresh);
      if (!chunk.isEmpty()) {
        lane.isBusy = true;
        lanes.putLast(shard, lane);
        starting += fresh.size();
        furtherTargets += chunk.size() - 1;
        then(
            append(fresh, JobCommand.newBuilder()::setStart),
            _ -> {
              starting -= fresh.size();
              send(shard, lane, chunk);
            });
      }
    }
    boolean isStocked = !lanes.isEmpty() && lanes.values().stream().allMatch(Lane::isStocked);
    if (mayRead && !isStocked && JobRules.isUnderWay(job)) {
      readOn();
    }
  }

  /**
   * Rows that have been read are billed, and so are never thrown away. A query therefore goes only
   * to as many targets as could all give the most rows. Each shard may have one beyond that.
   */
  private int chunkSize(JobRecord job, Lane lane) {
    if (!job.getTerms().getReadOnly()) {
      return lane.chunkSize;
    }
    long room = (JobRules.MAX_ROW_BYTES - job.getRowBytes()) / JobPipeline.MAX_ROW_BYTES;
    int most = lane.isStalled ? 1 : Math.min(lane.chunkSize, LARGEST_CHUNK_OF_ROWS);
    return Math.clamp(1 + (room - furtherTargets) / 2, 1, most);
  }

  private static List<JobTarget> take(Deque<JobTarget> queue, long most) {
    List<JobTarget> taken = new ArrayList<>();
    while (taken.size() < most && !queue.isEmpty()) {
      taken.add(queue.removeFirst().toBuilder().setState(TargetState.STARTED).build());
    }
    return taken;
  }

  private void send(int shard, Lane lane, List<JobTarget> chunk) {
    RunJob run =
        template.toBuilder()
            .setShard(shard)
            .setEra(shards.directory().era(shard))
            .addAllTargets(chunk)
            .setFailuresToStop(JobRules.failuresToStop(job().orElseThrow()))
            .setChunk(context.random().nextLong())
            .build();
    long losses = Rechecks.losses(shards);
    awaited.add(run.getChunk());
    then(
        shards
            .call(shard, JobCalls.RUN, run, SLACK.plusMillis(context.limits().requestMillis()))
            .whenComplete((_, _) -> awaited.remove(run.getChunk()))
            .thenApply(JobTargets::getTargetsList)
            .thenCompose(outcomes -> catalog.locate(first.getRef().getAccount(), outcomes))
            .exceptionally(_ -> chunk),
        outcomes -> settle(lane, outcomes, run, losses));
  }

  private void settle(Lane lane, List<JobTarget> outcomes, RunJob run, long losses) {
    List<JobTarget> known =
        outcomes.stream().filter(it -> it.getState() != TargetState.STARTED).toList();
    CompletableFuture<Void> logged =
        known.isEmpty()
            ? Futures.delay(context.loop(), PAUSE)
            : OutcomeEntries.log(
                known,
                some ->
                    append(
                        some,
                        it ->
                            JobCommand.newBuilder()
                                .setSettle(
                                    it.setShard(run.getShard())
                                        .setEra(run.getEra())
                                        .setLosses(losses))));
    then(logged, _ -> furtherTargets -= run.getTargetsCount() - 1);
    if (outcomes.stream().allMatch(it -> it.getState() == TargetState.DONE)) {
      // The next chunk's start then shares a sync with this one's end.
      free(lane, outcomes);
      then(logged, _ -> dispatch());
    } else {
      then(logged, _ -> free(lane, outcomes));
    }
  }

  private void free(Lane lane, List<JobTarget> outcomes) {
    outcomes.stream().filter(it -> !StoredJobs.isSettled(it)).forEach(this::enqueue);
    long reached = outcomes.stream().filter(StoredJobs::isSettled).count();
    lane.chunkSize = Math.clamp(2 * reached, SMALLEST_CHUNK, LARGEST_CHUNK);
    lane.isStalled = reached == 0;
    lane.isBusy = false;
    dispatch();
  }

  private CompletableFuture<Void> append(
      List<JobTarget> targets, Function<JobTargets.Builder, JobCommand.Builder> command) {
    return targets.isEmpty()
        ? completedFuture(null)
        : log.append(
            first.getRef(),
            command.apply(
                JobTargets.newBuilder()
                    .addAllTargets(targets.stream().map(TargetStates::logged).toList())));
  }

  private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
    Futures.on(
        context.loop(),
        step,
        result -> {
          if (isAlive()) {
            next.accept(result);
          }
        },
        _ -> hasFailed = true);
  }
}
