package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.primitives.Longs;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A data shard's records as a store or a snapshot has them, for any thread. Which databases there
 * are, their floors and their moves are exact. Heads and counts may be as old as the last
 * checkpoint.
 */
public record StoredRecords(View view, int shard) {
  /** What the keys of a shard's records start with. */
  public static byte[] prefix(int shard) {
    return Shard.key(shard, 'd').bytes();
  }

  static byte[] key(int shard, long sequence) {
    return Shard.key(shard, 'd').int64(sequence).bytes();
  }

  static byte[] nameKey(int shard, long account, String name) {
    return Shard.key(shard, 'n').int64(account).text(name).bytes();
  }

  /**
   * The sequence numbers of the account's database of that name, or with an empty name of all its
   * databases.
   */
  List<Long> sequences(long account, String name) {
    byte[] first = nameKey(shard, account, name);
    List<Long> sequences = new ArrayList<>();
    try (View.Scan scan =
        view.scan(STATE, first, name.isEmpty() ? Key.after(first) : Key.next(first))) {
      while (scan.next()) {
        sequences.add(Longs.fromByteArray(scan.value()));
      }
    }
    return sequences;
  }

  /** One database of each account. */
  public List<Database> samples() {
    List<Database> samples = new ArrayList<>();
    byte[] next = Shard.key(shard, 'n').bytes();
    try (View.Scan scan = view.scanPrefix(STATE, next)) {
      while (scan.seek(next)) {
        Database database = get(Longs.fromByteArray(scan.value())).orElseThrow().getDatabase();
        samples.add(database);
        next = Key.after(nameKey(shard, database.getAccount(), ""));
      }
    }
    return samples;
  }

  public Optional<ObjectRecord> get(long sequence) {
    return Optional.ofNullable(
        Records.get(view, STATE, key(shard, sequence), ObjectRecord.parser()));
  }

  /** Up to {@code limit} records, in order of sequence number. */
  public List<ObjectRecord> after(long sequence, int limit) {
    List<ObjectRecord> records = new ArrayList<>();
    byte[] end = Key.after(prefix(shard));
    try (View.Scan scan = view.scan(STATE, key(shard, sequence + 1), end)) {
      while (records.size() < limit && scan.next()) {
        records.add(Records.parse(ObjectRecord.parser(), scan.value()));
      }
    }
    return records;
  }

  public void forEach(Consumer<ObjectRecord> action) {
    try (View.Scan scan = view.scanPrefix(STATE, prefix(shard))) {
      while (scan.next()) {
        action.accept(Records.parse(ObjectRecord.parser(), scan.value()));
      }
    }
  }

  /** The copies of templates, whose negative numbers sort after every database's. */
  public List<ObjectRecord> templates() {
    return after(Long.MAX_VALUE, Integer.MAX_VALUE);
  }
}
