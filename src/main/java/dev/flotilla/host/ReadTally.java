package dev.flotilla.host;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The rows that a leader has read and not yet logged. A count is proposed once and never again, so
 * losing the leader can leave it low but not high.
 *
 * <p>Accounts are logged at each flush. Logging every database as often would make a read cost
 * about as much as a write, so only a few take their turn each time.
 */
final class ReadTally {
  private static final int MAX_ACCOUNTS = 2_048;
  private static final int DATABASES_PER_FLUSH = 64;

  /** Past this, flushes come early. */
  private static final int MAX_DATABASES = 65_536;

  private final Consumer<DataCommand.Builder> log;
  private final Map<Long, RowsRead.OfAccount.Builder> accounts = new HashMap<>();

  /** By sequence number, the longest unflushed first. */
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
    if (accounts.size() >= MAX_ACCOUNTS || databases.size() >= MAX_DATABASES) {
      flush();
    }
  }

  long unflushed(long sequence) {
    return databases.getOrDefault(sequence, 0L);
  }

  void flush() {
    if (accounts.isEmpty() && databases.isEmpty()) {
      return;
    }
    RowsRead.Builder read = RowsRead.newBuilder();
    accounts.values().forEach(read::addAccounts);
    accounts.clear();
    Iterator<Map.Entry<Long, Long>> oldest = databases.entrySet().iterator();
    while (oldest.hasNext() && read.getDatabasesCount() < DATABASES_PER_FLUSH) {
      Map.Entry<Long, Long> database = oldest.next();
      read.putDatabases(database.getKey(), database.getValue());
      oldest.remove();
    }
    log.accept(DataCommand.newBuilder().setRowsRead(read));
  }
}
