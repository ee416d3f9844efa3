package dev.flotilla.catalog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Loop;
import dev.flotilla.runtime.WireReader;
import dev.flotilla.runtime.WireWriter;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.feed.Inventory;
import dev.flotilla.wire.feed.LogHeader;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Pruning;
import dev.flotilla.wire.feed.Stretch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A node's copy of the catalog's log. Use it on the loop only.
 *
 * <pre>
 *   compacted, with gaps | every entry             | tail: may yet be replaced
 * ----------------------trimmed----------------published-----------------------last
 * </pre>
 *
 * <p>Published entries never change, and each is folded into the {@link CatalogMap} in the batch
 * that publishes it. The heap holds only the last seconds' entries, and one tally for each shard.
 */
public final class CatalogLog {
  /** Format 1 had no {@code LastEntries}, repeats or pruning, and is read as it is. */
  private static final int FORMAT = 2;

  /** From this level on, a log uses {@link RecentDeletes}, and blocks in its {@link ShardIndex}. */
  private static final int FEWER_KEYS_LEVEL = 6;

  private static final int USUAL_ENTRY_BYTES = 160;

  /** Tallies are stored only this seldom. A start counts the entries since then again. */
  private static final int MAX_UNTALLIED_ENTRIES = 32_000;

  private final Loop loop;
  private final FleetLevel level;
  private final Store store;
  private final Space space;
  private final Tail tail = new Tail();
  private final Tallies tallies;
  private final ShardIndex index;
  private final RecentDeletes deletes;
  private final CatalogMap map;
  private final LogHeader.Builder header;
  private Consumer<Entry> listener = _ -> {};
  private long publishedAtNanos;

  public CatalogLog(NodeContext context, Space space) {
    this.loop = context.loop();
    this.store = context.store();
    this.space = space;
    LogHeader stored = Records.get(store, space, CatalogKeys.HEADER, LogHeader.parser());
    this.header = stored == null ? LogHeader.newBuilder().setFormat(FORMAT) : stored.toBuilder();
    checkState(header.getFormat() <= FORMAT, "the catalog on disk is from a later release");
    header.setFormat(FORMAT);
    this.tallies = new Tallies(store, space);
    this.level = context.level();
    this.index = new ShardIndex(loop, space);
    this.deletes = new RecentDeletes(space);
    this.map = new CatalogMap(context, space, tail, deletes);
    this.publishedAtNanos = loop.nanoTime();
    if (header.getUntallied() != 0) {
      scan(header.getUntallied() - 1, published().getSequence(), Integer.MAX_VALUE)
          .forEach(tallies::count);
    }
    if (header.getFirstBlock() != 0) {
      recallLastEntries();
    }
    scan(header.getPublished().getSequence(), Long.MAX_VALUE - 1, Integer.MAX_VALUE)
        .forEach(entry -> tail.add(new Tail.Item(entry)));
  }

  public CatalogMap map() {
    return map;
  }

  public Tallies tallies() {
    return tallies;
  }

  /** {@code listener} is told of each entry that joins the log. It must not touch the log. */
  public void onEntry(Consumer<Entry> listener) {
    this.listener = listener;
  }

  public Position published() {
    return header.getPublished();
  }

  public Position last() {
    Entry last = tail.last();
    return last == null ? published() : CatalogPositions.of(last);
  }

  public int tailLength() {
    return tail.size();
  }

  public Horizon horizon() {
    return header.getHorizon();
  }

  /** A time that the feed's clock has certainly reached. */
  public long clockMillis() {
    return header.getPublishedClockMillis()
        + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - publishedAtNanos);
  }

  /** The map may no longer show the deletes up to this entry. */
  long forgottenDeletes() {
    return Math.max(map.delivered(), horizon().getTrimmed());
  }

  /** False in the middle of a copy, when the map may show what never was at any one time. */
  public boolean isWhole() {
    return CatalogPositions.isPast(horizon(), published().getSequence());
  }

  /** Whether the log is whole, and at least as far on as it has ever been. */
  public boolean isAboveFloor() {
    return isWhole() && !CatalogPositions.isAfter(header.getFloor(), last());
  }

  public void raiseFloor(Position floor) {
    header.setFloor(CatalogPositions.later(header.getFloor(), floor));
    write(new Batch());
  }

  public @Nullable Entry entry(long sequence) {
    return sequence > published().getSequence()
        ? tail.entry(sequence)
        : Records.get(store, space, CatalogKeys.entry(sequence), Entry.parser());
  }

  /** The position of an entry, unless it has been trimmed or has not come yet. */
  public @Nullable Position position(long sequence) {
    if (sequence == 0) {
      return CatalogPositions.START;
    }
    if (sequence == published().getSequence()) {
      return published();
    }
    Entry entry = entry(sequence);
    return entry == null ? null : CatalogPositions.of(entry);
  }

  public boolean holds(Position position) {
    return position.equals(position(position.getSequence()));
  }

  /**
   * The id of the epoch in which this log had an entry of that number, even if the entry has been
   * trimmed. It is empty if the position alone shows that the log has not come through it.
   */
  public OptionalLong epochIdAt(Position position) {
    long sequence = position.getSequence();
    Position own = position(sequence);
    boolean mayHaveHeld =
        own != null
            ? own.equals(position)
            : sequence <= last().getSequence() && position.getEpoch() <= last().getEpoch();
    return mayHaveHeld ? OptionalLong.of(map.epochIdAt(sequence)) : OptionalLong.empty();
  }

  /** The first entries past {@code after}, up to {@code through}. */
  public List<Entry> entries(long after, long through, int limit) {
    long published = published().getSequence();
    List<Entry> entries = scan(after, Math.min(through, published), limit);
    for (Tail.Item item : Iterables.limit(tail.between(after, through), limit - entries.size())) {
      entries.add(item.entry());
    }
    return entries;
  }

  /** The entries past {@code after}, up to {@code through}, as an encoded {@link Stretch}. */
  public ByteString stretch(long after, long through) {
    Buffer stretch = new Buffer().reserve(Math.toIntExact(through - after) * USUAL_ENTRY_BYTES);
    Consumer<byte[]> add = entry -> WireWriter.bytes(stretch, Stretch.ENTRIES_FIELD_NUMBER, entry);
    scan(after, Math.min(through, published().getSequence()), Integer.MAX_VALUE, add);
    tail.between(after, through).forEach(item -> add.accept(item.encoded()));
    return UnsafeByteOperations.unsafeWrap(stretch.array(), 0, stretch.size());
  }

  /**
   * The first published entries of a shard past {@code after}. A shard that an operator has set
   * back can be behind entries that have been trimmed, so those are left out of the chain.
   */
  public List<Entry> entriesOf(int shard, long after, int limit) {
    List<Entry> entries = new ArrayList<>();
    long last = tallies.last(shard);
    if (after >= last || limit == 0) {
      return entries;
    }
    index.forEach(
        store,
        shard,
        after,
        last,
        sequence -> {
          Entry entry = entry(sequence);
          if (ShardIndex.isThere(entry, sequence, horizon())) {
            long previous = entries.isEmpty() ? after : entries.getLast().getSequence();
            long named = requireNonNull(entry).getPreviousInShard();
            boolean trimmed = named > previous && named <= horizon().getTrimmed();
            entries.add(trimmed ? entry.toBuilder().setPreviousInShard(previous).build() : entry);
          }
          return entries.size() < limit;
        });
    return entries;
  }

  /**
   * Takes the entries that follow {@code previous} in another log, replacing any of the tail that
   * disagree, and publishes as far as that log vouches for. False if the logs do not join.
   */
  public boolean accept(Position previous, List<Entry> entries, long published) {
    return acceptItems(previous, Lists.transform(entries, Tail.Item::new), published);
  }

  /** The same for an encoded {@link Stretch}, whose bytes go to the disk as they are. */
  public boolean accept(Position previous, ByteString stretch, long published) {
    List<Tail.Item> items = new ArrayList<>();
    WireReader entries = new WireReader().open(Buffer.wrap(stretch.toByteArray()));
    while (entries.next(Stretch.ENTRIES_FIELD_NUMBER)) {
      byte[] encoded = Arrays.copyOfRange(entries.array(), entries.from(), entries.until());
      items.add(new Tail.Item(Records.parse(Entry.parser(), encoded), encoded));
    }
    return acceptItems(previous, items, published);
  }

  private boolean acceptItems(Position previous, List<Tail.Item> items, long published) {
    if (!holds(previous)) {
      return false;
    }
    Batch batch = new Batch();
    long agreed = previous.getSequence();
    long last = last().getSequence();
    for (Tail.Item item : items) {
      long sequence = item.sequence();
      checkState(
          sequence == agreed + 1 || sequence <= horizon().getTrimmed() + 1,
          "the feed has a gap before entry %s",
          sequence);
      if (sequence > last || !holds(CatalogPositions.of(item.entry()))) {
        if (sequence <= published().getSequence()) {
          return false;
        }
        if (sequence <= last) {
          truncate(agreed, batch);
        }
        add(item, batch);
        last = sequence;
      }
      agreed = sequence;
    }
    if (!publish(Math.min(published, agreed), batch).isEmpty() || !batch.isEmpty()) {
      write(batch);
    }
    return true;
  }

  /** Adds the sequencer's own next entry. Its tail is never needed again, so it skips the disk. */
  public void append(Entry entry) {
    checkState(entry.getSequence() == last().getSequence() + 1, "appended out of order");
    tail.add(new Tail.Item(entry));
  }

  /** Publishes entries that were given to {@link #append}, and returns them. */
  public List<Entry> publishOwn(long through) {
    Batch batch = new Batch();
    List<Entry> entries = new ArrayList<>();
    for (Tail.Item item : publish(through, batch)) {
      entries.add(item.entry());
      batch.put(space, CatalogKeys.entry(item.entry().getSequence()), item.encoded());
    }
    write(batch);
    return entries;
  }

  public void dropTail() {
    Batch batch = new Batch();
    truncate(published().getSequence(), batch);
    write(batch);
  }

  /** Forgets everything, in order to copy a log that has this horizon. */
  public void restart(Horizon horizon) {
    Position floor = CatalogPositions.later(header.getFloor(), last());
    header.clear().setFormat(FORMAT).setHorizon(horizon).setFloor(floor);
    tail.removeAfter(0);
    tallies.clear();
    index.clear();
    deletes.beginAt(Long.MAX_VALUE);
    map.clear();
    write(new Batch().deleteRange(space, CatalogKeys.FIRST, CatalogKeys.END));
  }

  /** How far the log has been pruned, if that is under way. */
  public OptionalLong pruned() {
    return header.hasPruning()
        ? OptionalLong.of(header.getPruning().getThrough())
        : OptionalLong.empty();
  }

  /** Takes a horizon that is beyond the log's end, in order to go on from a log that has it. */
  public void beginPruning(Horizon horizon) {
    checkState(
        CatalogPositions.covers(horizon, horizon())
            && !CatalogPositions.isPast(horizon, published().getSequence()),
        "pruning must lead into a copy");
    Horizon from = header.hasPruning() ? header.getPruning().getFrom() : horizon();
    header
        .setFloor(CatalogPositions.later(header.getFloor(), last()))
        .setHorizon(horizon)
        .setPruning(Pruning.newBuilder().setFrom(from));
    dropTail();
  }

  /**
   * Leaves of the next entries, up to {@code through}, what a copy of a log that holds only the
   * {@code kept} would have.
   */
  public void prune(long through, LongPredicate kept) {
    Batch batch = new Batch();
    Pruning.Builder pruning = header.getPruningBuilder();
    for (Entry entry : scan(pruning.getThrough(), through, Integer.MAX_VALUE)) {
      long sequence = entry.getSequence();
      if (!kept.test(sequence)) {
        batch.delete(space, CatalogKeys.entry(sequence));
        index.remove(entry.getShard(), sequence, batch);
        map.remove(entry, batch);
        tallies.uncount(entry);
        continue;
      }
      for (Sweep sweep : Sweep.values()) {
        if (sweep.cursor(pruning.getFrom()) < sequence && sequence <= sweep.cursor(horizon())) {
          map.forget(sweep, entry, batch);
        }
      }
    }
    pruning.setThrough(through);
    if (through == published().getSequence()) {
      header.clearPruning();
    }
    index.tidy(store, batch);
    saveTallies(batch);
    write(batch);
  }

  public CatalogSnapshot snapshot() {
    return new CatalogSnapshot(
        store.snapshot(), space, published().getSequence(), horizon(), index.copy());
  }

  /**
   * What the log holds of a stretch. It reads a snapshot, so the result is for any thread to get.
   */
  public Supplier<Inventory> inventory(long after, long through, int limit) {
    Store.Snapshot snapshot = store.snapshot();
    return () -> {
      Inventory.Builder inventory = Inventory.newBuilder();
      long last = after;
      try (snapshot;
          View.Scan scan =
              snapshot.scan(space, CatalogKeys.entry(after + 1), CatalogKeys.entry(through + 1))) {
        while (inventory.getStepsCount() < limit && scan.next()) {
          long sequence = CatalogKeys.sequenceOf(scan.key());
          inventory.addSteps(sequence - last);
          last = sequence;
        }
      }
      return inventory.setThrough(inventory.getStepsCount() == limit ? last : through).build();
    };
  }

  /** Moves a pass on to {@code through}, over these entries. They must have been delivered. */
  public void sweep(Sweep sweep, List<Entry> entries, long through) {
    Batch batch = new Batch();
    LongStream.Builder obsolete = LongStream.builder();
    for (Entry entry : entries) {
      for (long sequence : sweep.obsolete(entry)) {
        obsolete.add(sequence);
        if (entry.getShard() != 0) {
          index.remove(Changes.shardOfObsolete(entry), sequence, batch);
        }
      }
      map.forget(sweep, entry, batch);
    }
    // The store takes keys most quickly in their order.
    obsolete.build().sorted().forEach(sequence -> batch.delete(space, CatalogKeys.entry(sequence)));
    index.tidy(store, batch);
    if (through >= header.getUntallied()) {
      saveTallies(batch);
    }
    header.setHorizon(sweep.advance(horizon(), through));
    write(batch);
  }

  /** Writes what sweeps have put off. Call it now and then, in case no more of them come. */
  void tidy() {
    Batch batch = new Batch();
    index.tidy(store, batch);
    if (!batch.isEmpty()) {
      store.write(batch);
    }
  }

  /** Reads again what the index and the map keep only in memory. */
  private void recallLastEntries() {
    long published = published().getSequence();
    long lastBlock = index.useBlocks(header.getFirstBlock(), published);
    deletes.beginAt(header.getFirstUnstoredDelete());
    long firstDelete = Math.max(deletes.first(), forgottenDeletes() + 1);
    Consumer<byte[]> recall =
        encoded -> {
          Entry entry = Records.parse(Entry.parser(), encoded);
          if (entry.getSequence() >= lastBlock) {
            index.add(entry.getShard(), entry.getSequence(), new Batch());
          }
          if (entry.getSequence() >= firstDelete) {
            deletes.onPublished(new Tail.Item(entry, encoded));
          }
        };
    scan(Math.min(lastBlock, firstDelete) - 1, published, Integer.MAX_VALUE, recall);
  }

  private void add(Tail.Item item, Batch batch) {
    tail.add(item);
    batch.put(space, CatalogKeys.entry(item.sequence()), item.encoded());
    listener.accept(item.entry());
  }

  private void truncate(long after, Batch batch) {
    for (Tail.Item dropped : tail.removeAfter(after)) {
      batch.delete(space, CatalogKeys.entry(dropped.entry().getSequence()));
    }
  }

  private List<Tail.Item> publish(long through, Batch batch) {
    List<Tail.Item> items = tail.removeThrough(through);
    if (!items.isEmpty() && header.getFirstBlock() == 0 && level.get() >= FEWER_KEYS_LEVEL) {
      long first = items.getFirst().sequence();
      header.setFirstBlock(first);
      index.useBlocks(first, first);
      deletes.beginAt(first);
    }
    for (Tail.Item item : items) {
      Entry entry = item.entry();
      map.apply(item, horizon(), batch);
      tallies.count(entry);
      index.add(entry.getShard(), entry.getSequence(), batch);
    }
    if (!items.isEmpty()) {
      Entry last = items.getLast().entry();
      header.setPublished(CatalogPositions.of(last));
      header.setPublishedClockMillis(last.getClockMillis());
      publishedAtNanos = loop.nanoTime();
      if (header.getUntallied() == 0) {
        header.setUntallied(items.getFirst().entry().getSequence());
      }
      if (published().getSequence() - header.getUntallied() >= MAX_UNTALLIED_ENTRIES) {
        saveTallies(batch);
      }
    }
    return items;
  }

  private void saveTallies(Batch batch) {
    tallies.save(batch);
    header.clearUntallied();
  }

  private void write(Batch batch) {
    if (header.getFirstBlock() != 0) {
      deletes.settle(forgottenDeletes(), published().getSequence(), batch);
      header.setFirstUnstoredDelete(deletes.first());
    }
    store.write(batch.put(space, CatalogKeys.HEADER, header.build().toByteArray()));
  }

  private List<Entry> scan(long after, long through, int limit) {
    List<Entry> entries = new ArrayList<>();
    scan(after, through, limit, encoded -> entries.add(Records.parse(Entry.parser(), encoded)));
    return entries;
  }

  private void scan(long after, long through, int limit, Consumer<byte[]> action) {
    if (after < through) {
      try (View.Scan scan =
          store.scan(space, CatalogKeys.entry(after + 1), CatalogKeys.entry(through + 1))) {
        for (int count = 0; count < limit && scan.next(); count++) {
          action.accept(scan.value());
        }
      }
    }
  }
}
