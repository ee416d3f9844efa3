package dev.flotilla.host;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.primitives.Longs;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.Departure.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A data shard's databases, in a store or a snapshot of one. After the shard's number, the keys
 * are:
 *
 * <pre>
 * d sequence       ObjectRecord
 * n account name   the sequence number of the database that has the name
 * v residue        nothing: a database whose number has this residue has moved away
 * </pre>
 */
record ObjectRecords(View view, int shard) {
  /** It bounds what moves leave behind. A shared residue costs a caller a look at the catalog. */
  private static final int VACANCY_RESIDUES = 65_521;

  Optional<ObjectRecord> get(long sequence) {
    return Optional.ofNullable(Records.get(view, STATE, key(sequence), ObjectRecord.parser()));
  }

  /** The database that a route means, if it is here and has been born. */
  Optional<ObjectRecord> find(Route route) {
    return get(route.getSequence())
        .filter(ObjectRecord::hasVolume)
        .filter(record -> record.getDatabase().getRoute().getId().equals(route.getId()));
  }

  /** The database that a route means. If it does not answer here, the failure says why. */
  ObjectRecord require(Route route) {
    ObjectRecord record = find(route).orElseThrow(() -> absence(route.getSequence()));
    if (isFrozen(record)) {
      throw Forwarding.to(record.getDeparture().getDestination());
    }
    return record;
  }

  private Failure absence(long sequence) {
    if (get(sequence).filter(ObjectRecord::hasArrival).isPresent()) {
      return Failure.Code.UNAVAILABLE.because("the database has not arrived at this shard yet");
    }
    return view.get(STATE, vacancyKey(sequence)) == null ? notFound() : Forwarding.deletedOrMoved();
  }

  void noteVacated(long sequence, Batch batch) {
    batch.put(STATE, vacancyKey(sequence), new byte[0]);
  }

  Optional<ObjectRecord> named(long account, String name) {
    return Optional.ofNullable(view.get(STATE, nameKey(account, name)))
        .flatMap(sequence -> get(Longs.fromByteArray(sequence)))
        .filter(record -> record.hasVolume() && !isFrozen(record));
  }

  /** Up to {@code limit} records, in order of sequence number. */
  List<ObjectRecord> after(long sequence, int limit) {
    List<ObjectRecord> records = new ArrayList<>();
    byte[] end = Key.after(Shard.key(shard, 'd').bytes());
    try (View.Scan scan = view.scan(STATE, key(sequence + 1), end)) {
      while (records.size() < limit && scan.next()) {
        records.add(Records.parse(ObjectRecord.parser(), scan.value()));
      }
    }
    return records;
  }

  /** The copies of templates, whose negative numbers sort after every database's. */
  List<ObjectRecord> templates() {
    return after(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  void add(ObjectRecord record, Batch batch) {
    Database database = record.getDatabase();
    byte[] name = nameKey(database.getAccount(), database.getName());
    batch.put(STATE, name, Longs.toByteArray(sequenceOf(record)));
    update(record, batch);
  }

  void update(ObjectRecord record, Batch batch) {
    batch.put(STATE, key(sequenceOf(record)), record.toByteArray());
  }

  void remove(ObjectRecord record, Batch batch) {
    Database database = record.getDatabase();
    batch.delete(STATE, nameKey(database.getAccount(), database.getName()));
    batch.delete(STATE, key(sequenceOf(record)));
  }

  static Failure notFound() {
    return Failure.Code.NOT_FOUND.because("the database does not exist");
  }

  static boolean isTemplate(ObjectRecord record) {
    return sequenceOf(record) < 0;
  }

  /** Whether a move to another shard is copying it, or has frozen it. */
  static boolean isLeaving(ObjectRecord record) {
    return record.hasDeparture() && record.getDeparture().getStage() != Stage.BARRED;
  }

  static boolean isFrozen(ObjectRecord record) {
    return record.getDeparture().getStage() == Stage.FROZEN;
  }

  static long sequenceOf(ObjectRecord record) {
    return record.getDatabase().getRoute().getSequence();
  }

  private byte[] key(long sequence) {
    return Shard.key(shard, 'd').int64(sequence).bytes();
  }

  private byte[] vacancyKey(long sequence) {
    return Shard.key(shard, 'v').int32(Math.floorMod(sequence, VACANCY_RESIDUES)).bytes();
  }

  private byte[] nameKey(long account, String name) {
    return Shard.key(shard, 'n').int64(account).text(name).bytes();
  }
}
