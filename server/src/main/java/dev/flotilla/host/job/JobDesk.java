package dev.flotilla.host.job;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.base.Ascii;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.services.Services;
import dev.flotilla.job.JobCalls;
import dev.flotilla.job.JobKeys;
import dev.flotilla.job.JobRules;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.transport.Network;
import dev.flotilla.usage.Quotas;
import dev.flotilla.usage.ledger.LedgerShard;
import dev.flotilla.wire.hrana.StmtResult;
import dev.flotilla.wire.job.ChunkRef;
import dev.flotilla.wire.job.JobCommand;
import dev.flotilla.wire.job.JobList;
import dev.flotilla.wire.job.JobRecord;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.job.JobStatus;
import dev.flotilla.wire.job.JobTargets;
import dev.flotilla.wire.job.NewJob;
import dev.flotilla.wire.job.ReduceBill;
import dev.flotilla.wire.job.ReduceQuery;
import dev.flotilla.wire.job.ResultsQuery;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Serves the calls about jobs, and keeps a driver for each job that is under way, on the ledger
 * shards that this host leads. Use it on the loop only.
 */
public final class JobDesk {
  private static final int TITLE_CHARS = 200;
  private static final int MAX_DRAFTS_OF_ACCOUNT = 8;

  /** How long the answer to a cancel waits for the databases that are running the job. */
  private static final Duration CANCEL_PATIENCE = Duration.ofSeconds(2);

  private static final Duration CANCEL_POLL = Duration.ofMillis(20);

  private static final Duration BILL_TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final ShardClient shards;
  private final JobCatalog catalog;
  private final OutcomeFetcher outcomes;
  private final Rechecks rechecks;
  private final Reducer reducer;
  private final Quarantine quarantine;
  private final IntFunction<LedgerShard> ledgers;
  private final Map<JobRef, JobDriver> drivers = new HashMap<>();

  /**
   * The jobs whose targets this host is listing, each with the end of that. Any other draft was
   * left by an earlier leader.
   */
  private final Map<JobRef, CompletableFuture<Void>> drafts = new HashMap<>();

  /** {@code ledgers} gives this node's replica of a ledger shard, or throws {@code NOT_LEADER}. */
  public JobDesk(Services services, Reducer reducer, IntFunction<LedgerShard> ledgers) {
    this.context = services.context();
    this.shards = services.shards();
    this.catalog = new JobCatalog(services.routing());
    this.outcomes = new OutcomeFetcher(context, shards);
    this.rechecks = new Rechecks(context, shards, catalog);
    this.reducer = reducer;
    this.quarantine = services.quarantine();
    this.ledgers = ledgers;
  }

  public void serve(Network network) {
    network.serve(JobCalls.CREATE, (_, wanted) -> create(wanted).thenApply(rechecks::shown));
    network.serve(JobCalls.GET, (_, ref) -> checked(ref).thenApply(rechecks::shown));
    network.serve(JobCalls.LIST, (_, ref) -> list(ref));
    network.serve(JobCalls.RESULTS, (_, query) -> results(query));
    network.serve(JobCalls.CANCEL, (_, ref) -> cancel(ref).thenApply(rechecks::shown));
    network.serve(
        JobCalls.RETRY, (_, ref) -> retry(ref, /* byOperator= */ false).thenApply(rechecks::shown));
    network.serve(
        JobCalls.OPERATORS_RETRY,
        (_, ref) -> retry(ref, /* byOperator= */ true).thenApply(rechecks::shown));
    network.serve(JobCalls.REDUCE, (_, query) -> reduce(query));
    network.serve(JobCalls.CONFIRM_CHUNK, (_, chunk) -> confirm(chunk));
  }

  /** Takes up a ledger shard's jobs that have no driver. Call it about once a second. */
  public void resume(LedgerShard ledger) {
    drivers.values().removeIf(driver -> !driver.isAlive());
    if (!ledger.replica().isLeading()) {
      return;
    }
    JobLog log = JobLog.of(ledger);
    List<JobRef> active = ledger.activeJobs();
    int shard = ledger.replica().shard();
    drivers.keySet().removeIf(ref -> ref.getLedgerShard() == shard && !active.contains(ref));
    for (JobRef ref : active) {
      JobRecord job = log.jobs().find(ref).orElseThrow();
      if (job.getStatus() != JobStatus.DRAFT) {
        drivers.computeIfAbsent(ref, _ -> drive(log, job));
      } else if (!drafts.containsKey(ref)) {
        var _ = log.append(ref, JobCommand.newBuilder().setDropDraft(true));
      }
    }
  }

  private JobDriver drive(JobLog log, JobRecord job) {
    JobDriver driver = new JobDriver(context, shards, catalog, log, job);
    driver.start();
    return driver;
  }

  private CompletableFuture<Empty> confirm(ChunkRef chunk) {
    return read(chunk.getJob(), _ -> chunk)
        .thenApply(_ -> {
          JobDriver driver = drivers.get(chunk.getJob());
          if (driver == null || !driver.awaits(chunk.getChunk())) {
            throw Code.UNAVAILABLE.because("the job's driver has given this chunk up");
          }
          return Empty.getDefaultInstance();
        });
  }

  private CompletableFuture<JobRecord> create(NewJob wanted) {
    JobLog log = logOf(wanted.getRef());
    long account = wanted.getRef().getAccount();
    return log.ledger()
        .readLatest(() -> wanted)
        .thenCompose(_ -> {
          Optional<JobRecord> first = firstOf(log, wanted);
          if (first.isPresent()) {
            return completedFuture(first.get());
          }
          if (wanted.getByTenant() && log.ledger().isSuspended(account)) {
            return refuseForGood(log, wanted);
          }
          JobRef ref = refFor(log, wanted);
          CompletableFuture<Void> rival = drafts.get(ref);
          if (rival != null) {
            return rival.thenComposeAsync(_ -> create(wanted), context.loop());
          }
          List<JobRecord> earlier = log.jobs().ofAccount(account);
          throwIf(JobRules.refusalOfNew(wanted.getTerms(), earlier));
          // Later migrations will displace the records by which earlier ones are checked.
          var _ = rechecks.start(log, earlier);
          if (drafts.keySet().stream().filter(it -> it.getAccount() == account).count()
              >= MAX_DRAFTS_OF_ACCOUNT) {
            throw Code.OVERLOADED.because("too many of the organization's jobs are being made");
          }
          return make(log, ref, wanted);
        });
  }

  /** A rival with the same key may yet make its job first. */
  private CompletableFuture<JobRecord> refuseForGood(JobLog log, NewJob wanted) {
    if (wanted.getIdempotencyKey().isEmpty()) {
      throw Quotas.suspended();
    }
    return log.append(
            wanted.getRef(), JobCommand.newBuilder().setRefuseKey(wanted.getIdempotencyKey()))
        .thenApplyAsync(_ -> firstOf(log, wanted).orElseThrow(Quotas::suspended), context.loop());
  }

  /** The job that an earlier call with the same idempotency key has made, unless it was refused. */
  private static Optional<JobRecord> firstOf(JobLog log, NewJob wanted) {
    Optional<JobRecord> first =
        log.jobs().withKey(wanted.getRef().getAccount(), wanted.getIdempotencyKey());
    if (first.isPresent() && !first.get().getFingerprint().equals(fingerprint(wanted))) {
      throw Code.BAD_REQUEST.because("this Idempotency-Key has been used for another job");
    }
    if (first.isEmpty()
        && log.jobs().wasRefused(wanted.getRef().getAccount(), wanted.getIdempotencyKey())) {
      throw Code.FORBIDDEN.because(
          "the organization was suspended when this Idempotency-Key was first used");
    }
    return first;
  }

  /**
   * A keyed migration's id follows from its request. So its databases know a repeat by their
   * history, even if the ledger has lost the job.
   */
  private JobRef refFor(JobLog log, NewJob wanted) {
    JobRef.Builder ref = wanted.getRef().toBuilder();
    JobRef derived = ref.setId(Longs.fromByteArray(fingerprint(wanted).toByteArray())).build();
    return JobRules.isMigration(wanted.getTerms())
            && !wanted.getIdempotencyKey().isEmpty()
            && log.jobs().find(derived).filter(it -> it.getStatus() != JobStatus.DRAFT).isEmpty()
        ? derived
        : ref.setId(context.random().nextLong()).build();
  }

  private CompletableFuture<JobRecord> make(JobLog log, JobRef ref, NewJob wanted) {
    String sql = String.join("\n", wanted.getScript().getStatementsList());
    JobCommand.Builder draft = JobCommand.newBuilder();
    draft
        .getDraftBuilder()
        .setScript(wanted.getScript())
        .getJobBuilder()
        .setRef(ref)
        .setTerms(wanted.getTerms())
        .setLedgerEra(log.ledger().replica().era())
        .setCreatedAtMillis(context.loop().wallMillis())
        .setByOperator(!wanted.getByTenant())
        .setIdempotencyKey(wanted.getIdempotencyKey())
        .setFingerprint(fingerprint(wanted))
        .setTitle(Ascii.truncate(sql, TITLE_CHARS, "…"));
    if (wanted.getSelection().hasReach()) {
      draft.getDraftBuilder().getJobBuilder().setReach(wanted.getSelection().getReach());
    }
    CompletableFuture<Void> ended = new CompletableFuture<>();
    drafts.put(ref, ended);
    CompletableFuture<Void> cleared =
        log.jobs().find(ref).isPresent()
            ? log.append(ref, JobCommand.newBuilder().setDropDraft(true))
            : completedFuture(null);
    CompletableFuture<Void> listed =
        cleared
            .thenComposeAsync(_ -> log.append(ref, draft), context.loop())
            .thenComposeAsync(
                _ ->
                    catalog.select(
                        ref.getAccount(),
                        wanted.getSelection(),
                        page -> log.append(ref, JobCommand.newBuilder().setAdd(page))),
                context.loop());
    // A draft is no job yet, so a lost entry of one is only a refusal.
    return Futures.unavailableIfLost(listed)
        .thenComposeAsync(
            _ -> log.append(ref, JobCommand.newBuilder().setOpen(true)), context.loop())
        .whenCompleteAsync(
            (_, _) -> {
              drafts.remove(ref);
              ended.complete(null);
            },
            context.loop())
        .thenApply(_ -> {
          resume(log.ledger());
          return log.jobs()
              .find(ref)
              .or(() -> firstOf(log, wanted))
              .orElseThrow(
                  () -> Code.OVERLOADED.because("other jobs of the organization came first"));
        });
  }

  private static ByteString fingerprint(NewJob wanted) {
    return ByteString.copyFrom(
        Hashing.sha256()
            .hashBytes(wanted.toBuilder().clearByTenant().build().toByteArray())
            .asBytes());
  }

  private CompletableFuture<JobList> list(JobRef ref) {
    return checked(ref, jobs -> jobs.ofAccount(ref.getAccount()))
        .thenApply(all ->
            JobList.newBuilder()
                .addAllJobs(all.stream().map(rechecks::shown).toList())
                .setLostBeforeMillis(ledgers.apply(ref.getLedgerShard()).lostBeforeMillis())
                .build());
  }

  private CompletableFuture<JobRecord> checked(JobRef ref) {
    return checked(ref, jobs -> List.of(jobs.require(ref))).thenApply(List::getFirst);
  }

  /** Reads jobs once the {@link Rechecks} that they need have had a moment. */
  private CompletableFuture<List<JobRecord>> checked(
      JobRef ref, Function<StoredJobs, List<JobRecord>> select) {
    JobLog log = logOf(ref);
    return read(ref, select)
        .thenCompose(jobs -> rechecks.update(log, jobs))
        .thenApplyAsync(_ -> select.apply(log.jobs()), context.loop());
  }

  private CompletableFuture<JobRecord> cancel(JobRef ref) {
    JobLog log = logOf(ref);
    return read(ref, jobs -> jobs.require(ref))
        .thenCompose(_ -> log.append(ref, JobCommand.newBuilder().setCancel(true)))
        .thenComposeAsync(
            _ ->
                Futures.poll(
                    context.loop(),
                    CANCEL_POLL,
                    CANCEL_PATIENCE,
                    () -> log.jobs().find(ref).filter(it -> it.getStarted() > 0).isEmpty()),
            context.loop())
        .thenApply(_ -> log.jobs().require(ref));
  }

  private CompletableFuture<JobRecord> retry(JobRef ref, boolean byOperator) {
    JobLog log = logOf(ref);
    return checked(ref)
        .thenCompose(job -> {
          throwIf(JobRules.refusalOfRetry(job, log.jobs().ofAccount(ref.getAccount())));
          JobCommand.Builder retry =
              JobCommand.newBuilder().setRetry(job.getRound() + 1).setByOperator(byOperator);
          return log.append(ref, retry)
              .thenApplyAsync(
                  _ -> {
                    resume(log.ledger());
                    JobRecord after = log.jobs().require(ref);
                    if (after.getRound() == job.getRound()) {
                      throw Code.CONFLICT.because("other jobs of the organization came first");
                    }
                    return after;
                  },
                  context.loop());
        });
  }

  private CompletableFuture<JobTargets> results(ResultsQuery query) {
    StoredJobs jobs = logOf(query.getRef()).jobs();
    return checked(query.getRef())
        .thenCompose(job -> outcomes.page(jobs, job, query, rechecks.doubted(job)))
        .thenApply(page -> ifKept(jobs, query.getRef(), page));
  }

  private CompletableFuture<StmtResult> reduce(ReduceQuery query) {
    StoredJobs jobs = logOf(query.getRef()).jobs();
    return read(query.getRef(), _ -> jobs.require(query.getRef()))
        .thenCompose(job -> {
          if (!job.getTerms().getReadOnly()) {
            throw Code.BAD_REQUEST.because("only a read-only job has rows to reduce");
          }
          if (job.getStatus() == JobStatus.RUNNING) {
            throw Code.CONFLICT.because("the job is still running");
          }
          quarantine.checkJob(JobKeys.text(query.getRef().getId()));
          quarantine.checkAccount(query.getRef().getAccount());
          return reducer.run(
              query,
              ledgers.apply(query.getRef().getLedgerShard()).replica().members(),
              () -> outcomes.allRows(jobs, job),
              cpuNanos -> bill(jobs, job, cpuNanos));
        })
        .thenApply(rows -> ifKept(jobs, query.getRef(), rows));
  }

  /** A job of no databases has no shard of its own, and any other will do. */
  private void bill(StoredJobs jobs, JobRecord job, long cpuNanos) {
    ReduceBill.Builder bill =
        ReduceBill.newBuilder().setRef(job.getRef()).setCpuMicros(NANOSECONDS.toMicros(cpuNanos));
    Streams.findLast(shards.directory().known().stream())
        .ifPresent(it -> bill.setShard(it.getShard()));
    jobs.visit(
        job,
        "",
        first -> {
          bill.setShard(first.getRoute().getShard());
          return false;
        });
    var _ = shards.call(bill.getShard(), JobCalls.BILL, bill.build(), BILL_TIMEOUT);
  }

  /** What was read off the loop is whole only if the job has not been dropped meanwhile. */
  private static <T> T ifKept(StoredJobs jobs, JobRef ref, T answer) {
    var _ = jobs.require(ref);
    return answer;
  }

  private <T> CompletableFuture<T> read(JobRef ref, Function<StoredJobs, T> read) {
    LedgerShard ledger = ledgers.apply(ref.getLedgerShard());
    return ledger.readLatest(() -> {
      if (ref.getId() != 0 && ledger.jobs().find(ref).isEmpty() && ledger.lostBeforeMillis() != 0) {
        throw Code.NOT_FOUND.because(
            ("the job is not known. Its ledger shard was lost, with the jobs that were made up to"
                    + " %s at the latest, so such a job may have run in part or in whole")
                .formatted(Instant.ofEpochMilli(ledger.lostBeforeMillis())));
      }
      return read.apply(ledger.jobs());
    });
  }

  private JobLog logOf(JobRef ref) {
    return JobLog.of(ledgers.apply(ref.getLedgerShard()));
  }

  private static void throwIf(Optional<Failure> refusal) {
    if (refusal.isPresent()) {
      throw refusal.get();
    }
  }
}
