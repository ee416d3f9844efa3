package dev.flotilla.host.usage;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.flotilla.fleet.Shards;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.services.Services;
import dev.flotilla.host.state.AccountTotals;
import dev.flotilla.host.state.StoredRecords;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Store;
import dev.flotilla.usage.LedgerCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Recount;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.usage.Counted;
import dev.flotilla.wire.usage.CountedQuery;
import dev.flotilla.wire.usage.Total;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a leader's changed totals to those who watch them, once for all the commits of a moment.
 *
 * <p>After an override or a restore, a ledger shard may have counted more than this shard has left.
 * It is sent nothing until this shard has taken those counts over.
 */
public final class TotalReports implements LeaderFeature {
  private static final Duration DELAY = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int ACCOUNTS_IN_COMMAND = 1_000;

  private final Services services;
  private final Loop loop;
  private final ShardLeader leader;
  private final List<AccountTotals.Running> changed = new ArrayList<>();

  /** The ledger shards that are being asked for their counts. */
  private final Set<Integer> asked = new HashSet<>();

  public TotalReports(Services services, ShardLeader leader) {
    this.services = services;
    this.loop = services.context().loop();
    this.leader = leader;
  }

  /** Call it once the leader serves. */
  public void start() {
    leader.state().totals.forEach(this::report);
    tick();
    if (summary().getDatabases() > 0) {
      Store.Snapshot snapshot = services.context().store().snapshot();
      services
          .context()
          .offload(() -> {
            try (snapshot) {
              return new StoredRecords(snapshot, leader.shard()).samples();
            }
          })
          .thenAccept(this::addMissingTotals);
    }
  }

  /** A move of format 1 left its target no total, so the ledger does not know to ask it. */
  private void addMissingTotals(List<Database> samples) {
    if (leader.hasEnded()) {
      return;
    }
    Set<Long> counted = new HashSet<>();
    leader.state().totals.forEach(total -> counted.add(total.getAccount()));
    List<Database> missing =
        samples.stream().filter(it -> !counted.contains(it.getAccount())).toList();
    for (List<Database> some : Lists.partition(missing, ACCOUNTS_IN_COMMAND)) {
      RowsRead.Builder none = RowsRead.newBuilder();
      some.forEach(it ->
          none.addAccountsBuilder()
              .setAccount(it.getAccount())
              .setLedgerShard(it.getLedgerShard()));
      leader.propose(DataCommand.newBuilder().setRowsRead(none));
    }
  }

  /** Every ledger shard is asked, since the lost entries may have held an account's only trace. */
  @Override
  public void tick() {
    if (summary().getEra() == 0) {
      return;
    }
    for (Placement placement : services.shards().directory().known()) {
      int ledger = placement.getShard();
      if (Shards.isLedger(ledger) && !summary().containsRecounted(ledger) && asked.add(ledger)) {
        recount(ledger, 0, summary().getEra())
            .thenRun(() -> loop.execute(() -> reportAll(ledger)))
            .whenComplete((_, _) -> asked.remove(ledger));
      }
    }
  }

  @Override
  public void onTotal(AccountTotals.Running total) {
    if (!total.unreported) {
      total.unreported = true;
      changed.add(total);
      if (changed.size() == 1) {
        loop.schedule(DELAY, this::flush);
      }
    }
  }

  public void reportAll(int ledgerShard) {
    if (leader.hasEnded()) {
      return;
    }
    leader
        .state()
        .totals
        .forEach(total -> {
          if (total.getLedgerShard() == ledgerShard) {
            report(total);
          }
        });
  }

  private void report(Total total) {
    long era = summary().getRecountedOrDefault(total.getLedgerShard(), 0);
    if (era >= summary().getEra()) {
      services.meter().record(total.toBuilder().setEra(era).clearBeforeEra().build());
    }
  }

  /** {@code era} is above those of all totals before this account. */
  private CompletableFuture<Void> recount(int ledger, long fromAccount, long era) {
    CountedQuery query =
        CountedQuery.newBuilder()
            .setLedgerShard(ledger)
            .setShard(leader.shard())
            .setFromAccount(fromAccount)
            .build();
    return services
        .shards()
        .call(ledger, LedgerCalls.COUNTED, query, TIMEOUT)
        .thenCompose(page -> takeOver(ledger, page, era));
  }

  private CompletableFuture<Void> takeOver(int ledger, Counted page, long eraSoFar) {
    leader.checkLeading();
    long era =
        page.getTotalsList().stream().mapToLong(it -> it.getEra() + 1).reduce(eraSoFar, Math::max);
    boolean isLast = page.getNextAccount() == 0;
    Recount.Builder recount =
        Recount.newBuilder()
            .setLedgerShard(ledger)
            .addAllTotals(page.getTotalsList())
            .setEra(isLast ? era : 0);
    return leader
        .propose(DataCommand.newBuilder().setRecount(recount))
        .thenCompose(
            _ -> isLast ? completedFuture(null) : recount(ledger, page.getNextAccount(), era));
  }

  private SummaryOrBuilder summary() {
    return leader.state().summary();
  }

  /** Totals are committed, so this may outlive the term. */
  private void flush() {
    for (AccountTotals.Running total : changed) {
      total.unreported = false;
      report(total.toTotal());
    }
    changed.clear();
  }
}
