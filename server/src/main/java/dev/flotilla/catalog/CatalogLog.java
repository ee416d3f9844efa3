package dev.flotilla.catalog;

import static com.google.common.base.Preconditions.checkState;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Loop;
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
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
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
 * that publishes it. The heap holds only the tail and one tally for each shard.
 */
public final class CatalogLog {
  /** Format 1 had no {@code LastEntries}, repeats or pruning, and is read as it is. */
  private static final int FORMAT = 2;

  private static final byte[] NOTHING = {};

  /** Tallies are stored only this seldom. A start counts the entries since then again. */
  private static final int MAX_UNTALLIED_ENTRIES = 32_000;

  private final Loop loop;
  private final Store store;
  private final Space space;
  private final Tail tail = new Tail();
  private final Tallies tallies;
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
    this.map = new CatalogMap(context, space, tail);
    this.publishedAtNanos = loop.nanoTime();
    if (header.getUntallied() != 0) {
      scan(header.getUntallied() - 1, published().getSequence(), Integer.MAX_VALUE)
          .forEach(tallies::count);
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

  public Horizon horizon() {
    return header.getHorizon();
  }

  /** A time that the feed's clock has certainly reached. */
  public long clockMillis() {
    return header.getPublishedClockMillis()
        + TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - publishedAtNanos);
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
    for (Tail.Item item : tail.after(after)) {
      Entry entry = item.entry();
      if (entries.size() == limit || entry.getSequence() > through) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  /**
   * The first published entries of a shard past {@code after}. A shard that an operator has set
   * back can be behind entries that have been trimmed, so those are left out of the chain.
   */
  public List<Entry> entriesOf(int shard, long after, int limit) {
    List<Entry> entries = new ArrayList<>();
    long last = tallies.of(shard).getLast();
    if (after >= last) {
      return entries;
    }
    long previous = after;
    try (View.Scan scan =
        store.scan(
            space, CatalogKeys.inShard(shard, after + 1), CatalogKeys.inShard(shard, last + 1))) {
      while (entries.size() < limit && scan.next()) {
        Entry entry = entry(CatalogKeys.sequenceOf(scan.key()));
        checkState(entry != null, "shard %s lists an entry that the log lacks", shard);
        long named = entry.getPreviousInShard();
        boolean trimmed = named > previous && named <= horizon().getTrimmed();
        entries.add(trimmed ? entry.toBuilder().setPreviousInShard(previous).build() : entry);
        previous = entry.getSequence();
      }
    }
    return entries;
  }

  /**
   * Takes the entries that follow {@code previous} in another log, replacing any of the tail that
   * disagree, and publishes as far as that log vouches for. False if the logs do not join.
   */
  public boolean accept(Position previous, List<Entry> entries, long published) {
    if (!holds(previous)) {
      return false;
    }
    Batch batch = new Batch();
    long agreed = previous.getSequence();
    long last = last().getSequence();
    for (Entry entry : entries) {
      long sequence = entry.getSequence();
      checkState(
          sequence == agreed + 1 || sequence <= horizon().getTrimmed() + 1,
          "the feed has a gap before entry %s",
          sequence);
      if (sequence > last || !holds(CatalogPositions.of(entry))) {
        if (sequence <= published().getSequence()) {
          return false;
        }
        if (sequence <= last) {
          truncate(agreed, batch);
        }
        add(entry, batch);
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
        batch
            .delete(space, CatalogKeys.entry(sequence))
            .delete(space, CatalogKeys.inShard(entry.getShard(), sequence));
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
    saveTallies(batch);
    write(batch);
  }

  public CatalogSnapshot snapshot() {
    return new CatalogSnapshot(store.snapshot(), space, published().getSequence());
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
    for (Entry entry : entries) {
      for (long sequence : sweep.obsolete(entry)) {
        batch.delete(space, CatalogKeys.entry(sequence));
        if (entry.getShard() != 0) {
          batch.delete(space, CatalogKeys.inShard(Changes.shardOfObsolete(entry), sequence));
        }
      }
      map.forget(sweep, entry, batch);
    }
    if (through >= header.getUntallied()) {
      saveTallies(batch);
    }
    header.setHorizon(sweep.advance(horizon(), through));
    write(batch);
  }

  private void add(Entry entry, Batch batch) {
    Tail.Item item = new Tail.Item(entry);
    tail.add(item);
    batch.put(space, CatalogKeys.entry(entry.getSequence()), item.encoded());
    listener.accept(entry);
  }

  private void truncate(long after, Batch batch) {
    for (Tail.Item dropped : tail.removeAfter(after)) {
      batch.delete(space, CatalogKeys.entry(dropped.entry().getSequence()));
    }
  }

  private List<Tail.Item> publish(long through, Batch batch) {
    List<Tail.Item> items = tail.removeThrough(through);
    for (Tail.Item item : items) {
      Entry entry = item.entry();
      map.apply(item, horizon(), batch);
      tallies.count(entry);
      if (entry.getShard() != 0) {
        batch.put(space, CatalogKeys.inShard(entry.getShard(), entry.getSequence()), NOTHING);
      }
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
    store.write(batch.put(space, CatalogKeys.HEADER, header.build().toByteArray()));
  }

  private List<Entry> scan(long after, long through, int limit) {
    List<Entry> entries = new ArrayList<>();
    if (after < through) {
      try (View.Scan scan =
          store.scan(space, CatalogKeys.entry(after + 1), CatalogKeys.entry(through + 1))) {
        while (entries.size() < limit && scan.next()) {
          entries.add(Records.parse(Entry.parser(), scan.value()));
        }
      }
    }
    return entries;
  }
}
