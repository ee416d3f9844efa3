package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.limits.Served;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.storage.WriteBackCache;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Total;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A data shard's running usage for each account, under the keys {@code shard t account}. */
public final class AccountTotals {
  /** One account's {@link Total}, which entries change in place. */
  public final class Running extends WriteBackCache.Value {
    long writes;
    long rowsWritten;
    final ServedSum served = new ServedSum();
    long storageBytes;
    long historyBytes;
    long databases;

    /** The total has changed since the leader last gave it to the meter. */
    public boolean unreported;

    private final long account;
    private final int ledgerShard;
    private long version;
    private long era;
    private Usage beforeEra;

    private Running(Total total) {
      Usage usage = total.getUsage();
      this.account = total.getAccount();
      this.ledgerShard = total.getLedgerShard();
      this.version = total.getVersion();
      this.era = total.getEra();
      this.beforeEra = total.getBeforeEra();
      this.writes = usage.getWrites();
      this.rowsWritten = usage.getRowsWritten();
      served.add(Served.in(usage));
      this.storageBytes = usage.getStorageBytes();
      this.historyBytes = usage.getHistoryBytes();
      this.databases = usage.getDatabases();
    }

    public Total toTotal() {
      Served served = this.served.get();
      Total.Builder total = Total.newBuilder();
      if (era != 0) {
        total.setEra(era).setBeforeEra(beforeEra);
      }
      return total
          .setShard(shard)
          .setAccount(account)
          .setLedgerShard(ledgerShard)
          .setVersion(version)
          .setUsage(
              Usage.newBuilder()
                  .setWrites(writes)
                  .setRowsWritten(rowsWritten)
                  .setRowsRead(served.rowsRead())
                  .setRequests(served.requests())
                  .setCpuMicros(served.cpuMicros())
                  .setEgressBytes(served.egressBytes())
                  .setStorageBytes(storageBytes)
                  .setHistoryBytes(historyBytes)
                  .setDatabases(databases))
          .build();
    }

    /** Adds what the ledger had counted before this era and the shard has lost, and gives that. */
    Usage takeOver(Usage counted) {
      Usage lost = Usages.countsBeyond(counted, beforeEra);
      addCounts(lost);
      beforeEra = Usages.sum(beforeEra, lost);
      return lost;
    }

    void addCounts(Usage counts) {
      writes += counts.getWrites();
      rowsWritten += counts.getRowsWritten();
      served.add(Served.in(counts));
    }

    @Override
    public void store(Batch batch) {
      batch.put(STATE, key(account), toTotal().toByteArray());
    }
  }

  private final View store;
  private final int shard;
  private final SummaryOrBuilder summary;
  private final WriteBackCache<Long, Running> cache;

  AccountTotals(View store, int shard, SummaryOrBuilder summary, IntSupplier capacity) {
    this.summary = summary;
    this.store = store;
    this.shard = shard;
    this.cache = new WriteBackCache<>(this::load, capacity);
  }

  /** A total for the caller to change, versioned by the index of the log entry that changes it. */
  Running change(long index, long account, int ledgerShard) {
    Running total = cache.get(account);
    if (total == null) {
      total =
          new Running(Total.newBuilder().setAccount(account).setLedgerShard(ledgerShard).build());
      cache.put(account, total);
    }
    if (total.era != summary.getEra()) {
      total.beforeEra = Usages.withSizes(total.toTotal().getUsage(), Usages.NONE);
      total.era = summary.getEra();
    }
    total.version = index;
    cache.markChanged(total);
    return total;
  }

  /** All zeros if the account has no total here. */
  public Usage of(long account) {
    Running total = cache.get(account);
    return total == null ? Usages.NONE : total.toTotal().getUsage();
  }

  void forget(long account, Batch batch) {
    cache.remove(account);
    batch.delete(STATE, key(account));
  }

  /** This method may give an account twice. The later version counts. */
  public void forEach(Consumer<Total> action) {
    try (View.Scan scan = store.scanPrefix(STATE, Shard.key(shard, 't').bytes())) {
      while (scan.next()) {
        action.accept(Records.parse(Total.parser(), scan.value()));
      }
    }
    cache.changed().map(Running::toTotal).forEach(action);
  }

  /** See {@link WriteBackCache#store}. */
  boolean store(int limit, Batch batch) {
    return cache.store(limit, batch);
  }

  private @Nullable Running load(long account) {
    Total stored = Records.get(store, STATE, key(account), Total.parser());
    return stored == null ? null : new Running(stored);
  }

  /** The total's key, unless the total is in memory. */
  Stream<byte[]> coldKey(long account) {
    return cache.peek(account) == null ? Stream.of(key(account)) : Stream.empty();
  }

  private byte[] key(long account) {
    return Shard.key(shard, 't').int64(account).bytes();
  }
}
