package dev.flotilla.host.usage;

import static java.util.Objects.requireNonNullElse;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The rows that a leader has read and not yet logged. A count is proposed once and never again, so
 * losing the leader can leave it low but not high.
 */
final class ReadTally {
  /** With this many accounts or databases a flush comes early, so that its command is short. */
  private static final int MAX_WAITING = 1_024;

  private final Consumer<DataCommand.Builder> log;

  private final Map<Long, RowsRead.OfAccount.Builder> accounts = new LinkedHashMap<>();

  /** By sequence number. */
  private final Map<Long, Long> databases = new LinkedHashMap<>();

  ReadTally(Consumer<DataCommand.Builder> log) {
    this.log = log;
  }

  void add(Database database, long rows) {
    if (rows == 0) {
      return;
    }
    RowsRead.OfAccount.Builder account =
        accounts.computeIfAbsent(
            database.getAccount(), id -> RowsRead.OfAccount.newBuilder().setAccount(id));
    account.setLedgerShard(database.getLedgerShard()).setRows(account.getRows() + rows);
    databases.merge(database.getRoute().getSequence(), rows, Long::sum);
    if (Math.max(accounts.size(), databases.size()) >= MAX_WAITING) {
      flush();
    }
  }

  long unflushed(long sequence) {
    return databases.getOrDefault(sequence, 0L);
  }

  Map<Long, Long> unflushed() {
    return new HashMap<>(databases);
  }

  /** Gives a database's unflushed rows, which its account's count still has. */
  long take(long sequence) {
    return requireNonNullElse(databases.remove(sequence), 0L);
  }

  /** Call it before a database's rows are logged by another command, which may outlive these. */
  void flushAccounts() {
    flush(Map.of());
  }

  /** Logs one database's rows, with the count of its account. */
  void flush(Database database) {
    long sequence = database.getRoute().getSequence();
    long rows = take(sequence);
    if (rows > 0) {
      RowsRead.Builder read = RowsRead.newBuilder().putDatabases(sequence, rows);
      Optional.ofNullable(accounts.remove(database.getAccount())).ifPresent(read::addAccounts);
      log.accept(DataCommand.newBuilder().setRowsRead(read));
    }
  }

  void flush() {
    Map<Long, Long> rows = new LinkedHashMap<>(databases);
    databases.clear();
    flush(rows);
  }

  private void flush(Map<Long, Long> ofDatabases) {
    if (accounts.isEmpty() && ofDatabases.isEmpty()) {
      return;
    }
    RowsRead.Builder read = RowsRead.newBuilder();
    accounts.values().forEach(read::addAccounts);
    read.putAllDatabases(ofDatabases);
    accounts.clear();
    log.accept(DataCommand.newBuilder().setRowsRead(read));
  }
}
