package dev.flotilla.control.sequencer;

import static java.util.Objects.requireNonNull;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Watermark;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Opening;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Numbers entries, and sees each through its three steps: stored ({@link StoreWriter}), published
 * ({@link Publisher}) and committed by its shard ({@link ShardFeeder}). The map shows an entry from
 * the moment that it is appended, so the next decision need not wait for any of them.
 */
public final class Sequencer {

  private final Epoch epoch;
  private final CatalogLog log;
  private final Publisher publisher;
  private final StoreWriter writer;
  private final ShardFeeder shardFeeder;
  private final DeliveryWatermarks checkpoints;
  private final Watermark published;

  /** The last entry of each shard that has had one in this epoch. */
  private final Map<Integer, Long> lastInShard = new HashMap<>();

  private final long clockOriginMillis;
  private final long clockOriginNanos;
  private long lastChange;

  /** The store must hold exactly the log. */
  public Sequencer(Epoch epoch, ShardObservedCommits observedCommits) {
    this.epoch = epoch;
    this.log = epoch.log;
    this.publisher = new Publisher(epoch, this::onPublished);
    this.writer = new StoreWriter(epoch, publisher::onStored);
    this.shardFeeder = new ShardFeeder(epoch, observedCommits);
    this.checkpoints = new DeliveryWatermarks(epoch, this);
    this.published = new Watermark(log.published().getSequence());
    this.clockOriginMillis =
        log.last().equals(log.published())
            ? log.clockMillis()
            : requireNonNull(log.entry(log.last().getSequence())).getClockMillis();
    this.clockOriginNanos = epoch.nanoTime();
  }

  /** Opens the epoch. Nothing else may be appended before {@code onOpen} runs. */
  public void open(Runnable onOpen) {
    Opening.Builder opening =
        Opening.newBuilder()
            .setNode(epoch.context.name())
            .setId(Ids.random(epoch.context.random()))
            .setPermanent(true)
            .setNewestLevel(epoch.context.level().release().newestLevel());
    epoch.after(
        settling(append(Entry.newBuilder().setOpening(opening))),
        _ -> {
          checkpoints.start();
          onOpen.run();
        });
  }

  public ShardFeeder shardFeeder() {
    return shardFeeder;
  }

  public Publisher publisher() {
    return publisher;
  }

  public StoreWriter writer() {
    return writer;
  }

  public Entry append(Entry.Builder change) {
    long sequence = log.last().getSequence() + 1;
    int shard = change.getShard();
    Entry entry =
        change
            .setSequence(sequence)
            .setEpoch(epoch.number)
            .setPreviousInShard(lastInShard.getOrDefault(shard, log.tallies().last(shard)))
            .setClockMillis(clockMillis())
            .build();
    if (entry.getSerializedSize() > CatalogStore.MAX_BYTES) {
      throw Code.TOO_LARGE.because("the change does not fit in one write to the central store");
    }
    if (shard != 0) {
      lastInShard.put(shard, sequence);
    }
    if (!entry.hasCheckpoint() && !entry.hasLastEntries()) {
      lastChange = sequence;
    }
    log.append(entry);
    writer.onAppended(entry);
    return entry;
  }

  /** The start of an entry that makes {@code earlier} obsolete, if there is one. */
  public static Entry.Builder replacing(@Nullable Entry earlier) {
    return earlier == null
        ? Entry.newBuilder()
        : Entry.newBuilder().addReplaces(earlier.getSequence());
  }

  /** The last entry of this epoch that is not about the log itself. */
  long lastChange() {
    return lastChange;
  }

  /** The catalog's clock, which never jumps. It counts from the last entry of the epoch before. */
  public long clockMillis() {
    return clockOriginMillis + TimeUnit.NANOSECONDS.toMillis(epoch.nanoTime() - clockOriginNanos);
  }

  public DeliveryWatermarks checkpoints() {
    return checkpoints;
  }

  public long nextSequence() {
    return log.last().getSequence() + 1;
  }

  CompletableFuture<Void> publishing(Entry entry) {
    return published.reaching(entry.getSequence());
  }

  /** Completes once the entry is in effect, and will stay so if the centre dies. */
  public CompletableFuture<Void> settling(Entry entry) {
    CompletableFuture<Void> done =
        entry.getShard() == 0 ? publishing(entry) : shardFeeder.committing(entry);
    return isIgnoredInTail(entry) ? done.thenCompose(_ -> publisher.announce()) : done;
  }

  /** With no object to judge them, the sites act on these only once they know them published. */
  private static boolean isIgnoredInTail(Entry entry) {
    return entry.hasNode()
        || entry.hasAccount()
        || entry.hasGroupCreated()
        || entry.hasGroupDeleted();
  }

  /** See {@link Publisher#confirmLeadership}. */
  public CompletableFuture<Void> confirmLeadership() {
    return publisher.confirmLeadership();
  }

  /** Refuses if a new entry could not be expected to get through in time. */
  public void checkAvailable() {
    String refusal = refusal();
    if (!refusal.isEmpty()) {
      throw Code.NOT_READY.because(refusal);
    }
  }

  /** Why {@link #checkAvailable} refuses now, or empty. */
  public String refusal() {
    if (epoch.store.isSlow()) {
      return "the central store does not answer";
    }
    return publisher.hasQuorum() ? "" : "too few sites are within reach of the central region";
  }

  private void onPublished(List<Entry> entries) {
    shardFeeder.onPublished(entries);
    published.raise(log.published().getSequence());
    writer.wake();
  }
}
