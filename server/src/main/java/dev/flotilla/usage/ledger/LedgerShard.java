package dev.flotilla.usage.ledger;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.job.JobChanges;
import dev.flotilla.job.StoredJobs;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Release;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.shard.Shard;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.usage.CachedRecords;
import dev.flotilla.usage.FullestAccounts;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.Months;
import dev.flotilla.usage.Reporter;
import dev.flotilla.usage.Source;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.job.JobRef;
import dev.flotilla.wire.routing.Recalled;
import dev.flotilla.wire.search.Fullest;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Balance;
import dev.flotilla.wire.usage.Correction;
import dev.flotilla.wire.usage.Counted;
import dev.flotilla.wire.usage.CountedQuery;
import dev.flotilla.wire.usage.DemandSums;
import dev.flotilla.wire.usage.Demands;
import dev.flotilla.wire.usage.PeriodQuery;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.Report;
import dev.flotilla.wire.usage.Sources;
import dev.flotilla.wire.usage.Total;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One shard of the ledger: the usage and the limits of its accounts.
 *
 * <p>It keeps the latest {@link Total} from each data shard for each account, and their sum. A
 * total replaces an older one and the sum moves by the difference, so a repeated, late or reordered
 * report changes nothing. Usage and limits come by different paths, and either may come first.
 */
public final class LedgerShard extends Shard {
  /** Then the account. The value is a {@link Balance}. */
  private static final char BALANCE = 'b';

  /** Then the account and the data shard. The value is a {@link Total}. */
  private static final char TOTAL = 't';

  /** Then a sequence number. The value is the last feed entry about an account or a live group. */
  private static final char ENTRY = 'e';

  /** The tags of the three kinds of {@link Audits}. */
  private static final char DOUBTED_SIZES = 'd';

  private static final char DOUBTED_MONTH = 'm';
  private static final char DOUBTED_COUNTS = 'C';

  /** From this level on, counts are audited. */
  public static final int COUNT_AUDIT_LEVEL = 6;

  private static final int MONTH_AUDIT_LEVEL = 5;

  /** The value is the shard's level. At the first level there is none. */
  private static final char LEVEL = 'V';

  private static final int PAGE_ENTRIES = 200;

  /** A relay sends a few reports a second, so this is reached only when commits stall. */
  private static final int MAX_REPORTS_IN_FLIGHT = 1_024;

  /** Audit entries can wait at their edges, and must not hold up the reports behind them. */
  private static final int MAX_AUDIT_BYTES_IN_FLIGHT = 1 << 20;

  /** How long the data shards get to report again. One that is down cannot be waited for. */
  private static final Duration RECOUNT = Duration.ofSeconds(3);

  /** How long a host that has started waits for the sequencer's time. Usage may lag by 5 s. */
  private static final Duration FIRST_POLL = Duration.ofSeconds(3);

  // Together they take about 5 MiB.
  private static final int CACHED_BALANCES = 4_096;
  private static final int CACHED_TOTALS = 16_384;

  /** About a tenth of a millisecond. */
  private static final int STORED_AT_A_TIME = 64;

  private final CachedRecords<Long, Balance> balances;
  private final CachedRecords<Source, Total> totals;
  private final OverLimitSet overLimit;
  private final Hours hours;
  private final AccountLimits limits;
  private final DemandBook demands;
  private final Audits sizeAudits;
  private final Audits monthAudits;
  private final Audits countAudits;
  private final DeletedAccounts deletedAccounts;
  private final AuditBlocks auditBlocks;
  private final JobChanges jobChanges;
  private final AgreedClock clock;
  private final Supplier<CommitTime> hostTime;
  private final long openedNanos;
  private CompletableFuture<Void> clockCheck = completedFuture(null);
  private int level;
  private long leaderships;

  /** The last look found no active job, and no job has changed since. */
  private boolean hasNoActiveJob;

  private int reportsInFlight;
  private int auditBytesInFlight;

  /** Until it is done, what this leader has may be from before a loss of entries. */
  private CompletableFuture<Void> recounted = completedFuture(null);

  public LedgerShard(NodeContext context, Replica replica, Supplier<CommitTime> hostTime) {
    super(context, replica);
    this.hostTime = hostTime;
    this.openedNanos = context.loop().nanoTime();
    byte[] storedLevel = context.store().get(Space.STATE, key(replica.shard(), LEVEL).bytes());
    this.level = storedLevel == null ? Release.FIRST_LEVEL : Ints.fromByteArray(storedLevel);
    this.clock = new AgreedClock(context, 0);
    this.balances =
        new CachedRecords<>(context.store(), this::balanceKey, Balance.parser(), CACHED_BALANCES);
    this.totals =
        new CachedRecords<>(
            context.store(), it -> totalKey(replica.shard(), it), Total.parser(), CACHED_TOTALS);
    this.overLimit = new OverLimitSet(context.store(), replica.shard());
    this.hours = new Hours(context.store(), replica.shard(), this::hasTotals);
    this.limits = new AccountLimits(hours);
    this.demands = new DemandBook(context.loop());
    this.auditBlocks = new AuditBlocks(context.store(), replica.shard());
    this.jobChanges = new JobChanges(new StoredJobs(context.store(), replica.shard()));
    this.deletedAccounts =
        new DeletedAccounts(
            context.store(),
            replica.shard(),
            done -> proposeUnhurried(Report.newBuilder().addAllForgotten(done).build()));
    this.sizeAudits = audits(DOUBTED_SIZES, new SizeAudit(this::sourcesOf));
    this.monthAudits =
        audits(DOUBTED_MONTH, new MonthAudit(this::sourcesOf, it -> balance(it).getMonth()));
    this.countAudits =
        audits(DOUBTED_COUNTS, new CountAudit(context.loop(), replica.shard(), this::sourcesOf));
  }

  private Audits audits(char tag, Audits.Inquiry inquiry) {
    return new Audits(
        context.store(),
        replica.shard(),
        tag,
        inquiry,
        corrections -> log(Report.newBuilder().addAllCorrections(corrections)));
  }

  @Override
  public int level() {
    return level;
  }

  @Override
  protected Report levelCommand(int next) {
    return Report.newBuilder().setLevel(next).build();
  }

  public StoredJobs jobs() {
    return jobChanges.jobs();
  }

  /** See {@link StoredJobs#active}. While there are none, the store is not read again. */
  public List<JobRef> activeJobs() {
    List<JobRef> active = hasNoActiveJob ? List.of() : jobs().active();
    hasNoActiveJob = active.isEmpty();
    return active;
  }

  public boolean isSuspended(long account) {
    return balance(account).getSuspended();
  }

  /**
   * If the shard was founded anew, a time before which it may lack jobs and audit entries. It is
   * known only to the hour. Otherwise 0.
   */
  public long lostBeforeMillis() {
    return replica.era() == 0 ? 0 : hours.begunByMillis(context.loop().wallMillis());
  }

  /** How often this replica has begun to lead. */
  public long leaderships() {
    return leaderships;
  }

  /** Call it about once a second. */
  public void tick(ShardClient shards) {
    if (replica.isLeading()) {
      sizeAudits.run(shards);
      monthAudits.run(shards);
      countAudits.run(shards);
      deletedAccounts.step(shards);
    }
  }

  CompletableFuture<Usage> usage(long account) {
    return readRecounted(() -> balance(account).getUsage());
  }

  /** A long period is thousands of records, so they are read in the background. */
  CompletableFuture<Usage> usage(PeriodQuery period) {
    return readRecounted(() -> period.getAccount())
        .thenCompose(account -> {
          Balance balance = balance(account);
          hours.checkReach(period, balance.getHoursFrom(), context.loop().wallMillis());
          stageRecords();
          Store.Snapshot snapshot = context.store().snapshot();
          return context.offload(() -> {
            try (snapshot) {
              return hours.sum(snapshot, period, balance.getUsage());
            }
          });
        });
  }

  /** Data shards give up their hours by age, and the ledger by number. */
  CompletableFuture<Sources> sources(PeriodQuery period) {
    return readRecounted(() -> {
      long now = context.loop().wallMillis();
      hours.checkReach(period, Hours.of(now) - Hours.KEPT_HOURS, now);
      return Sources.newBuilder().addAllShards(sourcesOf(period.getAccount())).build();
    });
  }

  private List<Integer> sourcesOf(long account) {
    byte[] prefix = key(replica.shard(), TOTAL).int64(account).bytes();
    List<Integer> shards = new ArrayList<>();
    try (View.Scan scan = context.store().scanPrefix(Space.STATE, prefix)) {
      while (scan.next()) {
        shards.add(Records.parse(Total.parser(), scan.value()).getShard());
      }
    }
    return shards;
  }

  CompletableFuture<Counted> counted(CountedQuery query) {
    return readLatest(() -> query).thenCompose(_ -> scanRecords(() -> scanCounted(query)));
  }

  private Counted scanCounted(CountedQuery query) {
    Counted.Builder page = Counted.newBuilder();
    byte[] from = key(replica.shard(), TOTAL).int64(query.getFromAccount()).bytes();
    try (View.Scan scan =
        context.store().scan(Space.STATE, from, Key.after(key(replica.shard(), TOTAL).bytes()))) {
      while (page.getNextAccount() == 0 && scan.next()) {
        Total total = Records.parse(Total.parser(), scan.value());
        if (total.getShard() == query.getShard()) {
          page.addTotals(total);
          if (page.getTotalsCount() == Reporter.MAX_TOTALS_IN_REPORT) {
            page.setNextAccount(total.getAccount() + 1);
          }
        }
      }
    }
    return page.build();
  }

  CompletableFuture<Fullest> fullest(int limit) {
    return readRecounted(() -> key(replica.shard(), BALANCE).bytes())
        .thenCompose(
            prefix -> scanRecords(() -> FullestAccounts.scan(context.store(), prefix, limit)));
  }

  private <T> CompletableFuture<T> scanRecords(Supplier<T> scan) {
    stageRecords();
    return context.offload(scan);
  }

  /** Lets a scan of the store see the records that have changed in memory. */
  private void stageRecords() {
    Batch batch = new Batch();
    storeRecords(Integer.MAX_VALUE, batch);
    context.store().entryLog().stage(batch);
  }

  private boolean storeRecords(int limit, Batch batch) {
    return totals.store(limit, batch) || balances.store(limit, batch) || hours.store(limit, batch);
  }

  @Override
  public void checkpoint(Batch batch) {
    super.checkpoint(batch);
    storeRecords(Integer.MAX_VALUE, batch);
  }

  @Override
  public boolean checkpointSome(Batch batch) {
    return storeRecords(STORED_AT_A_TIME, batch);
  }

  CompletableFuture<Empty> report(Report report) {
    if (!replica.isLeading()) {
      return failedFuture(replica.notLeader());
    }
    // A data shard's new leader reports everything again, and little of that is news.
    List<Total> news =
        report.getTotalsList().stream()
            .filter(total -> Source.isLater(total, counted(total)))
            .toList();
    if (news.isEmpty()) {
      // A leader from before an override must not vouch for totals that were lost with it.
      return readLatest(Empty::getDefaultInstance);
    }
    if (reportsInFlight == MAX_REPORTS_IN_FLIGHT) {
      return failedFuture(Code.OVERLOADED.because("the usage ledger is behind on its reports"));
    }
    reportsInFlight++;
    return log(Report.newBuilder().addAllTotals(news))
        .whenComplete((_, _) -> reportsInFlight--)
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  CompletableFuture<Empty> keep(AuditBlock block) {
    if (auditBytesInFlight >= MAX_AUDIT_BYTES_IN_FLIGHT) {
      return failedFuture(Code.OVERLOADED.because("the ledger is behind on the audit list"));
    }
    auditBytesInFlight += block.getSerializedSize();
    return proposeUnhurried(Report.newBuilder().setAuditBlock(block).build())
        .whenComplete((_, _) -> auditBytesInFlight -= block.getSerializedSize())
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  CompletableFuture<AuditPage> search(AuditQuery query) {
    return readLatest(this::lostBeforeMillis)
        .thenCompose(lost ->
            context.offload(() ->
                AuditSearch.run(auditBlocks, query).toBuilder().setLostBeforeMillis(lost).build()));
  }

  /** By one wrong clock, it would change an hour that is over. */
  private CompletableFuture<Void> log(Report.Builder report) {
    if (clockCheck.isDone() && clock.isDue()) {
      clockCheck = clock.check(replica.members());
    }
    return clockCheck.thenCompose(_ -> proposeUnhurried(report.setTimeMillis(nowMillis()).build()));
  }

  /** Where the members leave a doubt, the host may have seen which of their clocks jumped. */
  private long nowMillis() {
    CommitTime span = clock.now();
    CommitTime hosts = hostTime.get();
    if (isInDoubt(span)
        && isInDoubt(hosts)
        && context.loop().nanoTime() - openedNanos < FIRST_POLL.toNanos()) {
      throw Code.UNAVAILABLE.because("the ledger's host has just started, and the clocks disagree");
    }
    return Math.clamp(hosts.latestMillis(), span.earliestMillis(), span.latestMillis());
  }

  private static boolean isInDoubt(CommitTime time) {
    return !AgreedClock.agree(time.earliestMillis(), time.latestMillis());
  }

  CompletableFuture<QuotaUpdate> quotas(long version) {
    if (!replica.isLeading()) {
      return failedFuture(replica.notLeader());
    }
    // The set that the asker has is better than one from before the loss.
    QuotaUpdate.Builder update =
        isRecounting() && version != 0
            ? QuotaUpdate.newBuilder().setLedgerShard(replica.shard())
            : overLimit.since(version).toBuilder();
    return completedFuture(update.setEra(replica.era()).build());
  }

  CompletableFuture<DemandSums> sum(Demands heard) {
    return replica.isLeading()
        ? completedFuture(demands.sum(heard))
        : failedFuture(replica.notLeader());
  }

  /** Whether it leads after an override or a restore, and still waits for the totals. */
  public boolean isRecounting() {
    return !recounted.isDone();
  }

  private <T> CompletableFuture<T> readRecounted(Supplier<T> read) {
    return recounted.thenCompose(_ -> readLatest(read));
  }

  /** Applied entries are published, so any member may answer. */
  CompletableFuture<Recalled> recall(long after) {
    Recalled.Builder page = Recalled.newBuilder().setThrough(cursor());
    try (View.Scan scan =
        context.store().scan(Space.STATE, entryKey(after + 1), entryKey(Long.MAX_VALUE))) {
      while (page.getEntriesCount() < PAGE_ENTRIES && scan.next()) {
        page.addEntries(Records.parse(Entry.parser(), scan.value()));
      }
    }
    if (page.getEntriesCount() == PAGE_ENTRIES) {
      page.setThrough(page.getEntries(PAGE_ENTRIES - 1).getSequence());
    }
    return completedFuture(page.build());
  }

  @Override
  protected void applyEntry(long index, Entry entry, Batch batch) {
    entry.getReplacesList().forEach(earlier -> batch.delete(Space.STATE, entryKey(earlier)));
    if (entry.hasAccount() || entry.hasGroupCreated()) {
      batch.put(Space.STATE, entryKey(entry.getSequence()), entry.toByteArray());
    }
    if (entry.getAccount().getState() == AccountState.DELETED) {
      forget(index, entry.getAccount().getId(), batch);
    } else if (entry.hasAccount()) {
      Account account = entry.getAccount();
      Balance.Builder balance = balance(account.getId()).toBuilder().clearStorageLimitBytes();
      if (account.hasStorageLimitBytes()) {
        balance.setStorageLimitBytes(account.getStorageLimitBytes());
      }
      boolean hadQuota = balance.hasInMonth();
      limits.onChanged(account, balance);
      if (!hadQuota) {
        doubtMonthUnlessWhole(index, account.getId(), balance, batch);
      }
      settle(index, account.getId(), balance.build(), batch);
    }
  }

  private void forget(long index, long account, Batch batch) {
    for (int source : sourcesOf(account)) {
      totals.delete(new Source(source, account), batch);
      deletedAccounts.note(index, account, source, batch);
    }
    hours.forget(account, batch);
    sizeAudits.forget(account, batch);
    monthAudits.forget(account, batch);
    if (level >= COUNT_AUDIT_LEVEL) {
      countAudits.forget(account, batch);
    }
    jobChanges.forget(account, batch);
    settle(index, account, Balance.newBuilder().setDeleted(true).build(), batch);
  }

  @Override
  protected void applyOwn(long index, ByteString command, Batch batch) {
    Report report = Records.parse(Report.parser(), command);
    if (report.getLevel() != 0) {
      level = Math.max(level, report.getLevel());
      batch.put(Space.STATE, key(replica.shard(), LEVEL).bytes(), Ints.toByteArray(level));
      return;
    }
    if (report.hasJob()) {
      if (!balance(report.getJob().getRef().getAccount()).getDeleted()) {
        jobChanges.apply(report.getJob(), batch);
        hasNoActiveJob = false;
      }
      return;
    }
    if (report.hasAuditBlock()) {
      auditBlocks.add(report.getAuditBlock(), batch);
      return;
    }
    if (report.getAnew() || report.getRestored()) {
      overLimit.startAnew(index, batch);
    }
    if (!overLimit.hasReached(report.getEra())) {
      overLimit.startAnew(OverLimitSet.firstVersionOf(report.getEra()), batch);
    }
    if (report.getAnew()) {
      hours.startAnew(batch);
    }
    report.getForgottenList().forEach(leftover -> deletedAccounts.clear(leftover, batch));
    long timeMillis = report.getTimeMillis();
    if (timeMillis != 0) {
      hours.open(timeMillis, batch);
    }
    Map<Long, Balance.Builder> changed = new LinkedHashMap<>();
    Set<Long> withNewSource = new HashSet<>();
    for (Total total : report.getTotalsList()) {
      Total counted = counted(total);
      if (counted.getVersion() == 0 && balance(total.getAccount()).getDeleted()) {
        deletedAccounts.note(index, total.getAccount(), total.getShard(), batch);
      } else if (Source.isLater(total, counted)) {
        totals.put(Source.of(total), total, batch);
        Balance.Builder balance =
            changed.computeIfAbsent(total.getAccount(), account -> balance(account).toBuilder());
        balance.setUsage(Usages.replace(balance.getUsage(), counted.getUsage(), total.getUsage()));
        if (counted.getVersion() == 0) {
          withNewSource.add(total.getAccount());
        }
        // An audit may have missed a shard that had not reported yet.
        if (total.getEra() > counted.getEra()
            || (counted.getVersion() == 0 && balance.getHadLoss())) {
          balance.setHadLoss(true);
          sizeAudits.doubt(index, total.getAccount(), batch);
          if (level >= COUNT_AUDIT_LEVEL) {
            countAudits.doubt(index, total.getAccount(), batch);
          }
        }
      }
    }
    for (Correction correction : report.getCorrectionsList()) {
      Balance before = balance(correction.getAccount());
      if (correction.hasBeforeMonth()) {
        correctMonth(index, correction, batch);
      } else if (correction.getIsOfCounts()) {
        var _ = countAudits.tryClear(correction, batch);
      } else if (sizeAudits.tryClear(correction, batch)
          && !before.getExcess().equals(correction.getExcess())) {
        Usage usage = Usages.replace(before.getUsage(), correction.getExcess(), before.getExcess());
        changed.put(
            correction.getAccount(),
            before.toBuilder().setUsage(usage).setExcess(correction.getExcess()));
      }
    }
    changed.forEach((account, balance) -> {
      if (timeMillis != 0) {
        hours.file(account, timeMillis, balance(account).getUsage(), balance, batch);
        // In an hour that is not whole, a source's first total has all of its past in it.
        boolean hasNewSource = withNewSource.contains(account);
        int month = balance.getMonth();
        if (balance.hasInMonth()
            && ((level >= MONTH_AUDIT_LEVEL && !hasNewSource)
                || hours.isWhole(Hours.of(timeMillis)))) {
          limits.onCounted(account, timeMillis, balance(account).getUsage(), balance);
        }
        if (hasNewSource || month != balance.getMonth()) {
          doubtMonthUnlessWhole(index, account, balance, batch);
        }
      }
      settle(index, account, balance.build(), batch);
    });
  }

  private void doubtMonthUnlessWhole(
      long index, long account, Balance.Builder balance, Batch batch) {
    if (level >= MONTH_AUDIT_LEVEL
        && balance.hasInMonth()
        && !hours.isWhole(Months.firstHour(balance.getMonth()))) {
      monthAudits.doubt(index, account, batch);
    }
  }

  /** No count falls, since a data shard may have lost what the ledger has counted. */
  private void correctMonth(long index, Correction correction, Batch batch) {
    Balance before = balance(correction.getAccount());
    if (monthAudits.tryClear(correction, batch)
        && before.hasInMonth()
        && before.getMonth() == correction.getMonth()) {
      Usage inMonth = Usages.countsBeyond(before.getUsage(), correction.getBeforeMonth());
      Usage missed = Usages.countsBeyond(inMonth, before.getInMonth());
      Balance after =
          before.toBuilder().setInMonth(Usages.sum(before.getInMonth(), missed)).build();
      settle(index, correction.getAccount(), after, batch);
    }
  }

  /** Hosts hear of a new era with their quotas, and then report everything. */
  @Override
  public void onLeading() {
    super.onLeading();
    followLevel();
    leaderships++;
    if (!overLimit.hasReached(replica.era())) {
      CompletableFuture<Void> ofThisTerm = new CompletableFuture<>();
      recounted = ofThisTerm;
      context
          .loop()
          .schedule(
              RECOUNT,
              () -> {
                if (!ofThisTerm.isDone()) {
                  propose(Report.newBuilder().setEra(replica.era()).build())
                      .thenRun(() -> context.loop().execute(() -> ofThisTerm.complete(null)));
                  // A shard that was founded anew learns when, even if it has no usage to count.
                  var _ = log(Report.newBuilder());
                }
              });
    }
  }

  @Override
  public void onDeposed() {
    recounted.completeExceptionally(replica.notLeader());
    recounted = completedFuture(null);
  }

  @Override
  public void close() {}

  private void settle(long index, long account, Balance balance, Batch batch) {
    balances.put(account, balance, batch);
    boolean over =
        balance.hasStorageLimitBytes()
            && balance.getUsage().getStorageBytes() > balance.getStorageLimitBytes();
    overLimit.set(index, account, over, batch);
    overLimit.set(index, account, AccountLimits.standing(replica.shard(), balance), batch);
  }

  private boolean hasTotals() {
    try (View.Scan scan =
        context.store().scanPrefix(Space.STATE, key(replica.shard(), TOTAL).bytes())) {
      return scan.next();
    }
  }

  private Balance balance(long account) {
    return requireNonNullElse(balances.get(account), Balance.getDefaultInstance());
  }

  /** What the sum now holds from the same source as {@code total}. */
  private Total counted(Total total) {
    return requireNonNullElse(totals.get(Source.of(total)), Total.getDefaultInstance());
  }

  private byte[] entryKey(long sequence) {
    return key(replica.shard(), ENTRY).int64(sequence).bytes();
  }

  private byte[] balanceKey(long account) {
    return key(replica.shard(), BALANCE).int64(account).bytes();
  }

  static byte[] totalKey(int shard, Source source) {
    return key(shard, TOTAL).int64(source.account()).int32(source.shard()).bytes();
  }
}
