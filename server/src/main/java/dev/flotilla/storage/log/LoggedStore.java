package dev.flotilla.storage.log;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Loop;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.EntryLog;
import dev.flotilla.storage.KnownOld;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.Tables;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store, on any files and tables: production's or the simulator's.
 *
 * <pre>
 *  append ---------+
 *  write ----+-----+--> frame --sync--> segments
 *  stage ----+--> overlay --checkpoint--> tables --flush--> the segments are reused
 * </pre>
 *
 * The loop only copies bytes and changes the overlay. Other threads do all the writing.
 */
public abstract class LoggedStore implements Store, EntryLog {
  private static final Logger LOG = LoggerFactory.getLogger(LoggedStore.class);
  public static final int MAX_UNSYNCED_BYTES = 24 << 20;

  /** What a store runs on. Each executor runs its tasks one at a time, in order. */
  public record Parts(
      Loop loop,
      Tables tables,
      SegmentFiles files,
      SyncMark mark,
      LogSizes sizes,
      Executor syncThread,
      Executor checkpointThread,
      Executor flushThread) {}

  /** Holds the recovered entries in the log until their real owner has taken them. */
  private record Unclaimed(long position) implements Owner {
    @Override
    public boolean stageSomeState() {
      return true;
    }

    @Override
    public long prepareCheckpoint() {
      return position;
    }
  }

  private final Loop loop;
  private final LogSizes sizes;
  private final Overlay overlay;
  private final LogWriter log;
  private final Checkpointer checkpointer;
  private final EarlierDisks earlierDisks;
  private final long incarnation;
  private Map<Integer, Tail> tails = Map.of();

  /**
   * Recovers the store, or begins its log. The incarnation is settled and durable before anything
   * can be promised under it.
   *
   * @param beforeLog how far tables that have no log yet had been synced
   */
  protected LoggedStore(Parts parts, RandomGenerator random, SyncPoint beforeLog) {
    this.loop = parts.loop;
    this.sizes = parts.sizes;
    SyncPoint mark = parts.mark.read();
    Checkpoint stored = Checkpoint.of(parts.tables);
    SyncPoint reached = beforeLog;
    Batch missed = new Batch();
    long end = sizes.segmentBytes();
    if (stored == null) {
      parts.files.list().forEach(parts.files::delete);
    } else {
      LogRecovery recovery = new LogRecovery(parts.files, sizes, stored, mark);
      reached = recovery.point();
      missed = recovery.changes;
      tails = recovery.tails;
      end = recovery.end();
    }
    SyncPoint first = firstPoint(reached, mark, parts.loop.nanoTime(), random);
    this.earlierDisks = new EarlierDisks(parts.mark);
    if (reached.incarnation() != first.incarnation() && !reached.equals(SyncPoint.NONE)) {
      beginIncarnation(parts.tables, reached, first.incarnation());
    }
    long logId = stored == null ? random.nextLong() | 1 : stored.logId();
    Segments segments = new Segments(parts.files, sizes, parts.checkpointThread);
    this.log = new LogWriter(parts, segments, logId, end, first);

    long needed = tails.values().stream().mapToLong(Tail::position).min().orElse(Long.MAX_VALUE);
    Checkpoint start = new Checkpoint(logId, stored == null ? end : stored.replayFrom(), log.end());
    parts.tables.write(start.addTo(missed));
    if (stored == null) {
      parts.tables.flush();
    }
    if (mark.incarnation() != first.incarnation() && !mark.equals(SyncPoint.NONE)) {
      earlierDisks.add(mark); // This disk may be only the first of several that are tried.
    }
    parts.mark.write(first);
    this.incarnation = first.incarnation();
    this.overlay = new Overlay(parts.tables);
    this.checkpointer =
        new Checkpointer(parts, overlay, log, segments, start, new Unclaimed(needed));
  }

  /** Stores what the marks show of this disk, since the next frame ends the evidence. */
  private void beginIncarnation(Tables tables, SyncPoint reached, long next) {
    List<SyncPoint> lineage = DiskLineage.of(tables, reached);
    Set<Integer> outdated = earlierDisks.outdated(lineage);
    if (outdated.equals(KnownOld.EVERYTHING)) {
      LOG.warn("The store is an old copy: this machine had synced more of it");
    } else if (!outdated.isEmpty()) {
      LOG.warn("The store is old: {} replicas have gone on from another disk", outdated.size());
    }
    KnownOld.note(tables, next, outdated);
    DiskLineage.save(tables, lineage);
  }

  /**
   * A mark lives within one boot, and so does the clock. Counting on from it puts this run past
   * every copy that an earlier run left, even a copy that is ahead of the one opened here.
   */
  private static SyncPoint firstPoint(
      SyncPoint reached, SyncPoint mark, long now, RandomGenerator random) {
    if (reached.covers(mark)) {
      return new SyncPoint(reached.incarnation(), Math.max(now, reached.counter() + 1));
    }
    boolean isNew = reached.equals(SyncPoint.NONE);
    LOG.info(isNew ? "The store is empty" : "The store may be missing recent writes");
    return new SyncPoint(random.nextLong() | 1, now);
  }

  @Override
  public void write(Batch batch) {
    loop.checkOwner();
    if (batch.isEmpty()) {
      return;
    }
    Frame frame = log.frame();
    int before = frame.length();
    batch.changes().forEach(frame::add);
    overlay.write(batch);
    checkpointer.onChange(frame.length() - before);
  }

  @Override
  public CompletableFuture<Void> sync() {
    return log.sync();
  }

  @Override
  public CompletableFuture<Void> syncUnhurried() {
    return log.syncUnhurried();
  }

  @Override
  public byte @Nullable [] get(Space space, byte[] key) {
    return overlay.get(space, key);
  }

  @Override
  public Scan scan(Space space, byte[] from, byte[] until) {
    return overlay.scan(space, from, until);
  }

  @Override
  public Scan stream(Space space, byte[] from, byte[] until) {
    return overlay.stream(space, from, until);
  }

  @Override
  public Snapshot snapshot() {
    return overlay.snapshot();
  }

  @Override
  public long incarnation() {
    return incarnation;
  }

  @Override
  public void outdateEarlierDisks(int shard) {
    earlierDisks.outdate(shard);
  }

  @Override
  public EntryLog entryLog() {
    return this;
  }

  @Override
  public Map<Integer, Tail> open(Owner owner) {
    checkpointer.setOwner(owner);
    Map<Integer, Tail> recovered = tails;
    tails = Map.of();
    return recovered;
  }

  @Override
  public long append(int shard, long firstIndex, List<ByteString> entries) {
    Frame frame = log.frame();
    int before = frame.length();
    frame.add(shard, firstIndex, entries);
    checkpointer.onChange(frame.length() - before);
    return log.position();
  }

  @Override
  public void stage(Batch batch) {
    if (!batch.isEmpty()) {
      overlay.write(batch);
      checkpointer.onChange(0);
    }
  }

  @Override
  public boolean isBackedUp() {
    return log.frame().length() > MAX_UNSYNCED_BYTES;
  }

  @Override
  public boolean isOld(long position) {
    return log.position() - position > sizes.flushLogBytes() / 2;
  }

  /** Starts to make all staged changes durable, so that a restart has nothing to apply again. */
  public final void flushSoon() {
    checkpointer.flushSoon();
  }

  /**
   * Reads a key on one of these threads, and keeps its value for a {@link #get} soon afterward. It
   * completes on that thread, or is complete already. Call it on the loop.
   */
  protected final CompletableFuture<?> fetchOn(Executor threads, Space space, byte[] key) {
    loop.checkOwner();
    return overlay.fetch(space, key, threads);
  }

  /** Tells the log when no peer could refill this store. */
  protected final void watch(BooleanSupplier isOnlyCopy) {
    log.watch(isOnlyCopy);
  }

  /** The recovered tails, until {@link #open} gives them away. */
  protected final Map<Integer, Tail> unclaimedTails() {
    return tails;
  }

  /** Makes every write durable, on this thread. The loop and the sync thread must have ended. */
  protected final void syncNow() {
    log.syncNow();
  }
}
