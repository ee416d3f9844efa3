package dev.flotilla.host.usage;

import static java.util.Objects.requireNonNullElse;

import dev.flotilla.limits.Served;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * What a leader has served and not yet logged. A count is proposed once and never again, so losing
 * the leader can leave it low but not high.
 */
final class ReadTally {
  /** With this many accounts or databases a flush comes early, so that its command is short. */
  private static final int MAX_WAITING = 1_024;

  private record Payer(long account, int ledgerShard) {
    static Payer of(Database database) {
      return new Payer(database.getAccount(), database.getLedgerShard());
    }
  }

  private final Consumer<DataCommand.Builder> log;
  private final Map<Payer, Served> accounts = new LinkedHashMap<>();

  /** By sequence number. */
  private final Map<Long, Served> databases = new LinkedHashMap<>();

  ReadTally(Consumer<DataCommand.Builder> log) {
    this.log = log;
  }

  void add(Database database, Served served) {
    if (served.isNone()) {
      return;
    }
    accounts.merge(Payer.of(database), served, Served::plus);
    databases.merge(database.getRoute().getSequence(), served, Served::plus);
    if (Math.max(accounts.size(), databases.size()) >= MAX_WAITING) {
      flush();
    }
  }

  void addToAccount(long account, int ledgerShard, Served served) {
    accounts.merge(new Payer(account, ledgerShard), served, Served::plus);
  }

  Served unflushed(long sequence) {
    return databases.getOrDefault(sequence, Served.NONE);
  }

  Map<Long, Served> unflushed() {
    return new HashMap<>(databases);
  }

  /** Gives a database's unflushed counts, which its account's still include. */
  Served take(long sequence) {
    return requireNonNullElse(databases.remove(sequence), Served.NONE);
  }

  /** Call it before a database's counts are logged by another command, which may outlive these. */
  void flushAccounts() {
    log(accounts, new HashMap<>());
  }

  /** Logs one database's counts, with those of its account. */
  void flush(Database database) {
    Map<Long, Served> own = extract(databases, database.getRoute().getSequence());
    if (!own.isEmpty()) {
      log(extract(accounts, Payer.of(database)), own);
    }
  }

  void flush() {
    log(accounts, databases);
  }

  private static <K> Map<K, Served> extract(Map<K, Served> from, K key) {
    Map<K, Served> one = new HashMap<>();
    Optional.ofNullable(from.remove(key)).ifPresent(served -> one.put(key, served));
    return one;
  }

  /** This method empties both maps. */
  private void log(Map<Payer, Served> ofAccounts, Map<Long, Served> ofDatabases) {
    if (ofAccounts.isEmpty() && ofDatabases.isEmpty()) {
      return;
    }
    RowsRead.Builder read = RowsRead.newBuilder();
    ofAccounts.forEach((payer, served) ->
        read.addAccounts(
            RowsRead.OfAccount.newBuilder()
                .setAccount(payer.account)
                .setLedgerShard(payer.ledgerShard)
                .setServed(served.toUsage())));
    ofDatabases.forEach((sequence, served) ->
        read.addServed(
            RowsRead.OfDatabase.newBuilder().setSequence(sequence).setServed(served.toUsage())));
    ofAccounts.clear();
    ofDatabases.clear();
    log.accept(DataCommand.newBuilder().setRowsRead(read));
  }
}
