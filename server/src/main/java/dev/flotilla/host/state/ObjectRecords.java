package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.flotilla.limits.Served;
import dev.flotilla.limits.Tenant;
import dev.flotilla.pages.History;
import dev.flotilla.runtime.Failure;
import dev.flotilla.shard.Forwarding;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.storage.WriteBackCache;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.shard.Usage;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A data shard's databases, as of the last entry applied. For its loop only. A commit changes a
 * record in memory, and any other entry stores it at once. After the shard's number, the keys are:
 *
 * <pre>
 * d sequence       ObjectRecord
 * n account name   the sequence number of the database that has the name
 * v residue        nothing: a database whose number has this residue has moved away
 * </pre>
 */
public final class ObjectRecords {
  /**
   * A database that moves away marks one of this many buckets, by its sequence number, so the marks
   * take bounded space. A miss in a marked bucket costs the caller a look at the catalog.
   */
  private static final int VACANCY_BUCKETS = 65_521;

  public final StoredRecords stored;
  private final View view;
  private final int shard;
  private final SummaryOrBuilder summary;
  private final WriteBackCache<Long, ObjectState> cache;
  private final BitSet vacancies = new BitSet(0);

  ObjectRecords(View view, int shard, IntSupplier capacity, SummaryOrBuilder summary) {
    this.summary = summary;
    this.view = view;
    this.shard = shard;
    this.stored = new StoredRecords(view, shard);
    this.cache = new WriteBackCache<>(this::load, capacity);
    byte[] prefix = Shard.key(shard, 'v').bytes();
    try (View.Scan scan = view.scanPrefix(STATE, prefix)) {
      while (scan.next()) {
        vacancies.set(ByteBuffer.wrap(scan.key()).getInt(prefix.length));
      }
    }
  }

  public int shard() {
    return shard;
  }

  /**
   * This look-up keeps nothing in memory, so that upkeep does not crowd out the databases in use.
   */
  public Optional<ObjectRecord> get(long sequence) {
    ObjectState object = cache.peek(sequence);
    return object == null ? stored.get(sequence) : Optional.of(object.toRecord());
  }

  /** For the caller to change in place, and then {@link #markChanged}. */
  @Nullable ObjectState state(long sequence) {
    return cache.get(sequence);
  }

  /** The record's key, unless the record is in memory. */
  Stream<byte[]> coldKey(long sequence) {
    return cache.peek(sequence) == null
        ? Stream.of(StoredRecords.key(shard, sequence))
        : Stream.empty();
  }

  void markChanged(ObjectState object) {
    cache.markChanged(object);
  }

  /** The records with much history that the store does not have as they are. */
  public Stream<ObjectRecord> changedWithHistory(long leastBytes) {
    return cache
        .changed()
        .filter(it -> it.volume != null && it.volume.historyBytes() >= leastBytes)
        .map(ObjectState::toRecord);
  }

  /** The records of {@link StoredRecords#sequences} that the store does not have as they are. */
  Map<Long, ObjectRecord> changed(long account, String name) {
    Stream<ObjectRecord> records =
        name.isEmpty()
            ? cache.changed().filter(it -> it.account == account).map(ObjectState::toRecord)
            : stored.sequences(account, name).stream().flatMap(it -> get(it).stream());
    return Maps.uniqueIndex(records.iterator(), ObjectRecords::sequenceOf);
  }

  /** See {@link WriteBackCache#store}. */
  boolean store(int limit, Batch batch) {
    return cache.store(limit, batch);
  }

  /** The database that a route means, if it is here and has been born. */
  public Optional<ObjectRecord> find(Route route) {
    return cached(route).filter(record -> answersFor(record, route));
  }

  private Optional<ObjectRecord> cached(Route route) {
    return Optional.ofNullable(state(route.getSequence())).map(ObjectState::toRecord);
  }

  private static boolean answersFor(ObjectRecord record, Route route) {
    return record.hasVolume() && record.getDatabase().getRoute().getId().equals(route.getId());
  }

  /** The database that a route means. If it does not answer here, the failure says why. */
  public ObjectRecord require(Route route) {
    Optional<ObjectRecord> found = cached(route);
    ObjectRecord record =
        found
            .filter(it -> answersFor(it, route))
            .orElseThrow(() ->
                absence(route.getSequence(), found.orElse(ObjectRecord.getDefaultInstance())));
    if (isFrozen(record)) {
      throw Forwarding.to(record.getDeparture().getDestination());
    }
    // Only a restore from a backup leaves a move in this record. The target may have taken over.
    if (record.getDatabase().hasMovingTo()) {
      throw Failure.Code.UNAVAILABLE.because(
          "the database's shard was restored during its move, which shard %s has yet to settle"
              .formatted(record.getDatabase().getMovingTo().getShard()));
    }
    return record;
  }

  private Failure absence(long sequence, ObjectRecord record) {
    if (record.getLost()) {
      return Forwarding.lost();
    }
    if (record.hasArrival()) {
      return Failure.Code.UNAVAILABLE.because("the database has not arrived at this shard yet");
    }
    // An override or a restore may have lost the mark of any database from before it.
    return sequence <= summary.getLostThrough() || vacancies.get(bucketOf(sequence))
        ? Forwarding.deletedOrMoved()
        : notFound();
  }

  public void noteVacated(long sequence, Batch batch) {
    vacancies.set(bucketOf(sequence));
    batch.put(STATE, Shard.key(shard, 'v').int32(bucketOf(sequence)).bytes(), new byte[0]);
  }

  /** The database that has a name. If it does not answer here, the failure says why. */
  public ObjectRecord named(long account, String name) {
    ObjectRecord record =
        Optional.ofNullable(view.get(STATE, nameKey(account, name)))
            .flatMap(sequence -> get(Longs.fromByteArray(sequence)))
            .orElseThrow(ObjectRecords::notFound);
    if (!record.hasVolume() || isFrozen(record)) {
      throw record.getLost() ? Forwarding.lost() : notFound();
    }
    return record;
  }

  void add(ObjectRecord record, Batch batch) {
    Database database = record.getDatabase();
    byte[] name = nameKey(database.getAccount(), database.getName());
    batch.put(STATE, name, Longs.toByteArray(sequenceOf(record)));
    update(record, batch);
  }

  void update(ObjectRecord record, Batch batch) {
    ObjectState object = new ObjectState(shard, record);
    cache.put(object.sequence, object);
    object.store(batch);
  }

  void remove(ObjectRecord record, Batch batch) {
    Database database = record.getDatabase();
    batch.delete(STATE, nameKey(database.getAccount(), database.getName()));
    batch.delete(STATE, StoredRecords.key(shard, sequenceOf(record)));
    cache.remove(sequenceOf(record));
  }

  /** The counts that have been logged for a database in the shard's present month. */
  public Usage usedIn(int month, long sequence) {
    ObjectState object = state(sequence);
    return object == null || object.month < month
        ? Usages.NONE
        : Usages.countsBeyond(object.counts(), object.beforeMonth);
  }

  static void addServed(ObjectRecord.Builder record, Served served) {
    record
        .setRequests(record.getRequests() + served.requests())
        .setRowsRead(record.getRowsRead() + served.rowsRead())
        .setCpuMicros(record.getCpuMicros() + served.cpuMicros())
        .setEgressBytes(record.getEgressBytes() + served.egressBytes());
  }

  public static Usage usage(ObjectRecord record) {
    return Usage.newBuilder()
        .setWrites(record.getWrites())
        .setRowsWritten(record.getRowsWritten())
        .setRowsRead(record.getRowsRead())
        .setRequests(record.getRequests())
        .setCpuMicros(record.getCpuMicros())
        .setEgressBytes(record.getEgressBytes())
        .setStorageBytes(ShardState.storageBytes(record.getVolume()))
        .setHistoryBytes(History.bytes(record.getVolume()))
        .setDatabases(1)
        .build();
  }

  public static Failure notFound() {
    return Failure.Code.NOT_FOUND.because("the database does not exist");
  }

  public static boolean isTemplate(ObjectRecord record) {
    return isTemplate(sequenceOf(record));
  }

  static boolean isTemplate(long sequence) {
    return sequence < 0;
  }

  /** Whether a move to another shard is copying it, or has frozen it. */
  public static boolean isLeaving(ObjectRecord record) {
    return record.hasDeparture() && record.getDeparture().getStage() != Stage.BARRED;
  }

  public static boolean isFrozen(ObjectRecord record) {
    return record.getDeparture().getStage() == Stage.FROZEN;
  }

  /** By the database's name, as the guard of the node's memory knows it. */
  public static Tenant tenantOf(ObjectRecord record) {
    return new Tenant(record.getDatabase().getAccount(), record.getDatabase().getName());
  }

  public static long sequenceOf(ObjectRecord record) {
    return record.getDatabase().getRoute().getSequence();
  }

  private @Nullable ObjectState load(long sequence) {
    return stored.get(sequence).map(record -> new ObjectState(shard, record)).orElse(null);
  }

  private static int bucketOf(long sequence) {
    return Math.floorMod(sequence, VACANCY_BUCKETS);
  }

  private byte[] nameKey(long account, String name) {
    return StoredRecords.nameKey(shard, account, name);
  }
}
