package dev.flotilla.host.state;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.Changes;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.shard.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What the loop is about to read of a data shard's store, for {@code Store.fetch}. */
public record ColdKeys(ShardState state) {
  /** For applying a command of the log. */
  public Stream<byte[]> readBy(ByteString bytes) {
    if (CommitEntry.isOne(bytes)) {
      return state.records.coldKey(new CommitEntry(bytes).layer());
    }
    Command command = Records.parse(Command.parser(), bytes);
    return command.hasOwn()
        ? readBy(Records.parse(DataCommand.parser(), command.getOwn()))
        : readBy(command.getEntry());
  }

  /** For a query, whose idempotency key may be empty. */
  public List<byte[]> readForQuery(long account, long sequence, boolean wakes, String key) {
    List<byte[]> keys = new ArrayList<>();
    if (wakes) {
      keys.add(state.volumes.ancestryKey(sequence));
      state.records.coldKey(sequence).forEach(keys::add);
      state.totals.coldKey(account).forEach(keys::add);
    }
    if (!key.isEmpty()) {
      state.receipts.keysOf(sequence, key).forEach(keys::add);
    }
    return keys;
  }

  /** For upkeep that looks at these databases' records. */
  public List<byte[]> ofRecords(Stream<Long> sequences) {
    return sequences.flatMap(state.records::coldKey).toList();
  }

  private Stream<byte[]> readBy(Entry entry) {
    return entry.hasDatabaseChanged() || entry.hasDatabaseDeleted()
        ? state.records.coldKey(Changes.database(entry).getRoute().getSequence())
        : Stream.empty();
  }

  private Stream<byte[]> readBy(DataCommand command) {
    RowsRead read = command.getRowsRead();
    return Stream.concat(
        read.getAccountsList().stream().flatMap(it -> state.totals.coldKey(it.getAccount())),
        Stream.concat(
                read.getServedList().stream().map(RowsRead.OfDatabase::getSequence),
                command.getExpiry().getFloorsMap().keySet().stream())
            .flatMap(state.records::coldKey));
  }
}
