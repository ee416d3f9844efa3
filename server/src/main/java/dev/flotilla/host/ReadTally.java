package dev.flotilla.host;

import static java.util.Objects.requireNonNullElse;

import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * The rows that a leader has read and not yet logged. A count is proposed once and never again, so
 * losing the leader can leave it low but not high.
 *
 * <p>Logging every account and database at each flush would make a read cost about as much as a
 * write, here and in the ledger, so only a few of each take their turn.
 */
final class ReadTally {
  private static final int ACCOUNTS_PER_FLUSH = 64;
  private static final int DATABASES_PER_FLUSH = 8;

  /** More databases take their turn if some would otherwise wait for more flushes than this. */
  private static final int FLUSHES_PER_ROUND = 300;

  /** Past this many accounts or databases, flushes come early. */
  private static final int MAX_WAITING = 65_536;

  private final Consumer<DataCommand.Builder> log;

  /** The longest unflushed first, as are the databases. */
  private final SequencedMap<Long, RowsRead.OfAccount.Builder> accounts = new LinkedHashMap<>();

  /** By sequence number. */
  private final SequencedMap<Long, Long> databases = new LinkedHashMap<>();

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

  void flush() {
    if (accounts.isEmpty() && databases.isEmpty()) {
      return;
    }
    RowsRead.Builder read = RowsRead.newBuilder();
    while (!accounts.isEmpty() && read.getAccountsCount() < ACCOUNTS_PER_FLUSH) {
      read.addAccounts(accounts.pollFirstEntry().getValue());
    }
    int turns = Math.max(DATABASES_PER_FLUSH, databases.size() / FLUSHES_PER_ROUND);
    while (!databases.isEmpty() && read.getDatabasesCount() < turns) {
      Map.Entry<Long, Long> database = databases.pollFirstEntry();
      read.putDatabases(database.getKey(), database.getValue());
    }
    log.accept(DataCommand.newBuilder().setRowsRead(read));
  }
}
