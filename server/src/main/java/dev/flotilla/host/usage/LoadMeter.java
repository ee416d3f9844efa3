package dev.flotilla.host.usage;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;
import static java.util.Comparator.comparingLong;

import com.google.common.collect.Comparators;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.LeaderFeature;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.limits.Served;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.move.DatabaseLoad;
import dev.flotilla.wire.move.ShardLoad;
import dev.flotilla.wire.status.BusyDatabase;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * How busy a shard is, and which databases make it so. The largest are found by the sweep that
 * looks for expired history.
 */
public final class LoadMeter implements LeaderFeature {
  private static final int LISTED = 4;
  private static final Duration WINDOW = Duration.ofSeconds(4);

  private static final Comparator<Work> BY_REQUESTS = comparingLong(it -> it.requests);
  private static final int LISTED_DISTANT = 32;

  /** A smaller shard fits anywhere, so its tables are not measured. */
  private static final long MEASURED_FROM_BYTES = 16 << 20;

  /** Tables are compressed, but pages that are not shared seldom by more than this. */
  private static final int COMPRESSION = 2;

  private static final class Work {
    final Database database;
    long requests;
    long cpuMicros;

    Work(Database database) {
      this.database = database;
    }

    BusyDatabase over(double seconds) {
      return BusyDatabase.newBuilder()
          .setAccount(database.getAccount())
          .setName(database.getName())
          .setId(database.getRoute().getId())
          .setShard(database.getRoute().getShard())
          .setRequestsPerSecond(requests / seconds)
          .setBusyCores(cpuMicros / 1e6 / seconds)
          .build();
    }
  }

  public final Origins origins;
  private final NodeContext context;
  private final Loop clock;
  private final ShardState state;

  private long windowStartNanos;
  private long requests;
  private long tableBytes;

  /** By sequence number. */
  private final Map<Long, Work> byDatabase = new HashMap<>();

  private List<BusyDatabase> busiest = List.of();
  private List<ObjectRecord> largest = List.of();
  private ShardLoad lastWindow = ShardLoad.getDefaultInstance();

  public LoadMeter(NodeContext context, ShardState state) {
    this.origins = new Origins(context);
    this.context = context;
    this.clock = context.loop();
    this.state = state;
    this.windowStartNanos = clock.nanoTime();
  }

  void onServed(Database database, Served served) {
    long sequence = database.getRoute().getSequence();
    requests += served.requests();
    origins.onAnswers(sequence, served.requests());
    Work work = byDatabase.computeIfAbsent(sequence, _ -> new Work(database));
    work.requests += served.requests();
    work.cpuMicros += served.cpuMicros();
  }

  /** For operators. */
  public List<BusyDatabase> busiest() {
    return busiest;
  }

  public void onSwept(List<ObjectRecord> records) {
    Map<Long, ObjectRecord> candidates = new HashMap<>();
    Stream.concat(largest.stream(), records.stream())
        .filter(LoadMeter::isMovable)
        .forEach(record -> candidates.put(sequenceOf(record), record));
    largest =
        candidates.values().stream()
            .collect(Comparators.greatest(LISTED, comparingLong(LoadMeter::bytesOf)));
  }

  public ShardLoad load() {
    return lastWindow.toBuilder()
        .setShard(state.records.shard())
        .setBytes(storedBytes())
        .setTableBytes(tableBytes)
        .build();
  }

  /** Its databases' sizes count a page once for each branch, and moving them would copy it so. */
  private long storedBytes() {
    long sizes = state.summary().getBytes();
    return tableBytes == 0
        ? sizes
        : Math.min(sizes, COMPRESSION * tableBytes + MEASURED_FROM_BYTES);
  }

  @Override
  public void tick() {
    long elapsedNanos = clock.nanoTime() - windowStartNanos;
    if (elapsedNanos < WINDOW.toNanos()) {
      fetchLargest();
      return;
    }
    double seconds = elapsedNanos / 1e9;
    List<ObjectRecord> hottest =
        movable(
            byDatabase.entrySet().stream()
                .collect(Comparators.greatest(LISTED, Map.Entry.comparingByValue(BY_REQUESTS)))
                .stream()
                .map(Map.Entry::getKey));
    largest = movable(largest.stream().map(ObjectRecords::sequenceOf));
    onSwept(hottest);
    ShardLoad.Builder load =
        ShardLoad.newBuilder().setRequestsPerSecond(Math.round(requests / seconds));
    hottest.forEach(record -> load.addHottest(loadOf(record, seconds)));
    largest.forEach(record -> load.addLargest(loadOf(record, seconds)));
    origins
        .takeDistant(LISTED_DISTANT)
        .forEach((sequence, site) ->
            state
                .records
                .get(sequence)
                .filter(LoadMeter::isMovable)
                .ifPresent(record ->
                    load.addDistant(loadOf(record, seconds).toBuilder().setUsersSite(site))));
    lastWindow = load.build();
    busiest =
        Busiest.among(byDatabase.values(), BY_REQUESTS, comparingLong(it -> it.cpuMicros)).stream()
            .map(it -> it.over(seconds))
            .toList();
    windowStartNanos += elapsedNanos;
    requests = 0;
    byDatabase.clear();
    measureTables();
  }

  /** They may be asleep, and the window's end reads them. */
  private void fetchLargest() {
    if (context.store().isCold()) {
      List<byte[]> keys = state.coldKeys.ofRecords(largest.stream().map(ObjectRecords::sequenceOf));
      var _ = context.store().fetch(Space.STATE, keys);
    }
  }

  private void measureTables() {
    if (state.summary().getBytes() < MEASURED_FROM_BYTES) {
      tableBytes = 0;
      return;
    }
    byte[] prefix = new Key().int32(state.records.shard()).bytes();
    Futures.on(
        clock,
        context.offload(() -> context.store().tableBytes(Space.STATE, prefix)),
        bytes -> tableBytes = bytes);
  }

  private List<ObjectRecord> movable(Stream<Long> sequences) {
    return sequences
        .flatMap(sequence -> state.records.get(sequence).stream())
        .filter(LoadMeter::isMovable)
        .toList();
  }

  private DatabaseLoad loadOf(ObjectRecord record, double seconds) {
    Work work = byDatabase.get(sequenceOf(record));
    long count = work == null ? 0 : work.requests;
    return DatabaseLoad.newBuilder()
        .setAccount(record.getDatabase().getAccount())
        .setName(record.getDatabase().getName())
        .setBytes(bytesOf(record))
        .setRequestsPerSecond(Math.round(count / seconds))
        .build();
  }

  private static boolean isMovable(ObjectRecord record) {
    return record.hasVolume()
        && !ObjectRecords.isTemplate(record)
        && !ObjectRecords.isLeaving(record);
  }

  private static long bytesOf(ObjectRecord record) {
    return ShardState.storageBytes(record.getVolume());
  }
}
