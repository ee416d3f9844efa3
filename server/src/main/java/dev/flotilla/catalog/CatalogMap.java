package dev.flotilla.catalog;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.routing.Name;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The last entry about each account, group, name and shard. A delete stays at least until its shard
 * has committed it, and at most until it is trimmed.
 *
 * <p>Reads see the log's tail too, because an entry can be acknowledged before any replica knows
 * that it is published. The exceptions say so.
 */
public final class CatalogMap {
  /** What a create or a delete is about. Its key may be empty. */
  public record Call(long account, String name, ByteString requestKey) {}

  /** The last entry about a call's name, and the one that its key has made. */
  public record Precedents(@Nullable Entry latest, @Nullable Entry first) {}

  private final class ReadAhead {
    private final Call call;
    private final long appended;
    private final byte[] name;
    private final boolean wasInMemory;

    ReadAhead(Call call, long appended) {
      this.call = call;
      this.appended = appended;
      this.name = CatalogKeys.database(call.account(), call.name());
      this.wasInMemory = isInTail() || deletes.of(name) != null;
    }

    /** For any thread. */
    Supplier<Precedents> read() {
      Precedents stored =
          new Precedents(subjects.stored(name), hasKey() ? subjects.stored(key()) : null);
      return () -> wasInMemory || applied > appended || isInTail() ? precedents(call) : stored;
    }

    private boolean isInTail() {
      return tail.latest(name, null) != null || (hasKey() && tail.latest(key(), null) != null);
    }

    private byte[] key() {
      return CatalogKeys.request(call.requestKey());
    }

    private boolean hasKey() {
      return !call.requestKey().isEmpty();
    }
  }

  private final NodeContext context;
  private final Space space;
  private final Tail tail;
  private final RecentDeletes deletes;
  private final Subjects subjects;
  private final AccountMap accounts;
  private final PublishedAccounts publishedAccounts;
  private final TreeMap<Integer, Entry> placements = new TreeMap<>();
  private final FleetMap fleet;

  /** The last entry that has been folded in since this node started, or 0. */
  private long applied;

  private @Nullable Entry shardNumbers;
  private long placementsVersion;
  private long delivered;
  private long trimmable;
  private long backedUp;

  CatalogMap(NodeContext context, Space space, Tail tail, RecentDeletes deletes) {
    this.deletes = deletes;
    this.context = context;
    this.space = space;
    this.tail = tail;
    this.subjects = new Subjects(context.store(), space, tail);
    this.accounts = new AccountMap(subjects);
    this.publishedAccounts =
        new PublishedAccounts(new AccountMap(new Subjects(context.store(), space, new Tail())));
    this.fleet = new FleetMap(context, tail);
    subjects.range(CatalogKeys.NODES, Entry::hasNode, Integer.MAX_VALUE).forEach(fleet::remember);
    subjects.range(CatalogKeys.VOTERS, Entry::hasVoters, 1).forEach(fleet::remember);
    subjects.range(CatalogKeys.LEVEL, Entry::hasLevel, 1).forEach(fleet::remember);
    subjects
        .range(CatalogKeys.PLACEMENTS, Entry::hasPlacement, Integer.MAX_VALUE)
        .forEach(this::remember);
    shardNumbers = subjects.stored(CatalogKeys.SHARD_NUMBERS);
    Entry checkpoint = subjects.stored(CatalogKeys.CHECKPOINT);
    if (checkpoint != null) {
      remember(checkpoint);
    }
  }

  /** Whether the fleet has had a sequencer whose release cannot run a level. */
  public boolean hasHadSequencerBelow(int level) {
    return !subjects
        .range(CatalogKeys.OPENINGS, it -> it.getOpening().getNewestLevel() < level, 1)
        .isEmpty();
  }

  public FleetMap fleet() {
    return fleet;
  }

  public AccountMap accounts() {
    return accounts;
  }

  public PublishedAccounts publishedAccounts() {
    return publishedAccounts;
  }

  public boolean hasDatabases(long account) {
    return hasName(account, Changes::isLiveDatabase);
  }

  /** Whether the last entry about any of an account's names is {@code wanted}. */
  public boolean hasName(long account, Predicate<Entry> wanted) {
    byte[] prefix = CatalogKeys.database(account, "");
    return !subjects.range(prefix, wanted, 1).isEmpty()
        || deletes.within(prefix, Key.after(prefix)).anyMatch(wanted);
  }

  /** The published entries of the accounts that are being deleted. */
  public CompletableFuture<List<Entry>> accountsBeingDeleted() {
    return scan(
        CatalogKeys.account(0),
        CatalogKeys.account(Long.MAX_VALUE),
        new TreeMap<>(Arrays::compareUnsigned),
        it -> it.getAccount().getState() == AccountState.DELETING,
        Integer.MAX_VALUE);
  }

  public boolean hasDatabases(Group group) {
    byte[] prefix = CatalogKeys.inGroup(group.getId(), "");
    return !subjects.range(prefix, Changes::isLiveDatabase, 1).isEmpty();
  }

  /** The last entry about a name. */
  public @Nullable Entry database(long account, String name) {
    byte[] subject = CatalogKeys.database(account, name);
    Entry unpublished = tail.latest(subject, null);
    return unpublished != null ? unpublished : published(subject);
  }

  /**
   * Reads the last entries about names, and those of requests' keys, in the background. Each result
   * is for the loop, and gives what {@link #database} and {@link #request} would at that time.
   */
  public CompletableFuture<List<Supplier<Precedents>>> readAhead(List<Call> calls) {
    // Entries that are appended from now on are still in the tail for a while, and so are seen.
    long appended = tail.last() == null ? applied : tail.last().getSequence();
    List<ReadAhead> reads = calls.stream().map(call -> new ReadAhead(call, appended)).toList();
    return context.offload(() -> reads.stream().map(ReadAhead::read).toList());
  }

  public Precedents precedents(Call call) {
    return new Precedents(
        database(call.account(), call.name()),
        call.requestKey().isEmpty() ? null : request(call.requestKey()));
  }

  /** Completes once {@link #database} need not wait for the disk to answer for these names. */
  public CompletableFuture<Void> fetchDatabases(List<Name> names) {
    if (!context.store().isCold()) {
      return CompletableFuture.completedFuture(null);
    }
    List<byte[]> keys =
        names.stream().map(it -> CatalogKeys.database(it.getAccount(), it.getName())).toList();
    return context.store().fetch(space, keys);
  }

  /** Whether the published entries leave this very database alive. */
  public boolean isPublishedAlive(Database database) {
    Entry entry = subjects.stored(CatalogKeys.database(database.getAccount(), database.getName()));
    return entry != null
        && Changes.isLiveDatabase(entry)
        && Changes.database(entry).getRoute().equals(database.getRoute());
  }

  /**
   * Whether an entry leaves something alive, and is the last published one about all its subjects.
   * A deleted account's stays the last about its id, though another account may have taken its
   * slug.
   */
  public boolean isCurrent(Entry entry) {
    List<byte[]> keys = CatalogKeys.subjects(entry);
    return !keys.isEmpty()
        && !Changes.leavesNothing(entry)
        && keys.stream().allMatch(subject -> entry.equals(subjects.stored(subject)));
  }

  /**
   * The last entries about an account's first names past {@code afterName}, where those leave a
   * database alive or are in the tail. The scan runs in the background, since it may have to pass
   * any number of deleted names.
   */
  public CompletableFuture<List<Entry>> databases(
      long account, String afterName, Predicate<Database> filter, int limit) {
    return databases(account, "", afterName, filter, limit);
  }

  /** The same, of the names that start with {@code prefix}. */
  public CompletableFuture<List<Entry>> databases(
      long account, String prefix, String afterName, Predicate<Database> filter, int limit) {
    byte[] from = CatalogKeys.database(account, Comparators.max(prefix, afterName + '\0'));
    byte[] until = Key.after(CatalogKeys.database(account, prefix));
    if (Arrays.compareUnsigned(from, until) >= 0) {
      return CompletableFuture.completedFuture(List.of());
    }
    SortedMap<byte[], Entry> unpublished = tail.subjects(from, until);
    long tailStart = tail.firstSequence();
    Predicate<Entry> wanted =
        it ->
            (Changes.isLiveDatabase(it) || it.getSequence() >= tailStart)
                && filter.test(Changes.database(it));
    return scan(from, until, unpublished, wanted, limit);
  }

  /** The live databases past {@code last} that have had an expiry, without the tail. */
  public CompletableFuture<List<Database>> expiring(Database last, int limit) {
    byte[] from = Bytes.concat(CatalogKeys.expiring(last), new byte[1]);
    SortedMap<byte[], Entry> none = new TreeMap<>(Arrays::compareUnsigned);
    return scan(from, Key.after(CatalogKeys.EXPIRING), none, Changes::isLiveDatabase, limit)
        .thenApply(entries -> entries.stream().map(Changes::database).toList());
  }

  private CompletableFuture<List<Entry>> scan(
      byte[] from,
      byte[] until,
      SortedMap<byte[], Entry> unpublished,
      Predicate<Entry> wanted,
      int limit) {
    Store.Snapshot snapshot = context.store().snapshot();
    return context.offload(() -> {
      try (snapshot;
          View.Scan scan = snapshot.scan(space, from, until)) {
        return Subjects.merge(scan, unpublished, wanted, limit);
      }
    });
  }

  /** The entry that a request with this key made in the last day. */
  public @Nullable Entry request(ByteString requestKey) {
    return subjects.latest(CatalogKeys.request(requestKey));
  }

  /**
   * Bits of the id of the last permanent opening up to an entry. They are 0 only if there is none.
   */
  long epochIdAt(long sequence) {
    return subjects
        .range(CatalogKeys.opening(sequence), Key.after(CatalogKeys.OPENINGS), _ -> true, 1)
        .stream()
        .mapToLong(it -> UUID.fromString(it.getOpening().getId()).getLeastSignificantBits())
        .findFirst()
        .orElse(0);
  }

  public @Nullable Entry checkpoint() {
    return subjects.latest(CatalogKeys.CHECKPOINT);
  }

  public @Nullable Entry lastEntries(int block) {
    return subjects.latest(CatalogKeys.lastEntries(block));
  }

  /** The last published entry about the numbers of shards. */
  public @Nullable Entry shardNumbers() {
    return shardNumbers;
  }

  /** The published entry that last placed each shard. */
  public SortedMap<Integer, Entry> placementEntries() {
    return Collections.unmodifiableSortedMap(placements);
  }

  /** The sequence number of the last published entry that placed a shard. */
  public long placementsVersion() {
    return placementsVersion;
  }

  public List<Placement> placements() {
    return placements.values().stream().map(Entry::getPlacement).toList();
  }

  /** By the last published checkpoint, shards have committed every entry up to this one. */
  public long delivered() {
    return delivered;
  }

  /** By the same checkpoint, trimming may go this far. */
  public long trimmable() {
    return trimmable;
  }

  /** By the same checkpoint, the backup has come this far. 0 if that is unknown. */
  long backedUp() {
    return backedUp;
  }

  /** Folds in a published entry. One behind the horizon leaves what sweeping it would have. */
  void apply(Tail.Item item, Horizon horizon, Batch batch) {
    Entry entry = item.entry();
    byte[] value = item.encoded();
    boolean gone = Changes.leavesNothing(entry) && entry.getSequence() <= horizon.getTrimmed();
    applied = entry.getSequence();
    deletes.onPublished(item);
    for (CatalogKeys.Subject subject : item.subjects()) {
      if (gone || deletes.takes(entry)) {
        batch.delete(space, subject.key());
      } else {
        batch.put(space, subject.key(), value);
      }
    }
    if (!entry.getRequestKey().isEmpty() && entry.getSequence() > horizon.getExpired()) {
      batch.put(space, CatalogKeys.request(entry.getRequestKey()), value);
    }
    publishedAccounts.onPublished(entry);
    remember(entry);
  }

  /** Drops the subjects of a trimmed delete, and the request key of an expired entry. */
  void forget(Sweep sweep, Entry entry, Batch batch) {
    if (sweep == Sweep.TRIM && Changes.leavesNothing(entry) && !deletes.takes(entry)) {
      dropSubjects(entry, batch);
    } else if (sweep == Sweep.EXPIRE && !entry.getRequestKey().isEmpty()) {
      drop(CatalogKeys.request(entry.getRequestKey()), entry, batch);
    }
  }

  /** Drops whatever still shows an entry that has left the log. */
  void remove(Entry entry, Batch batch) {
    CatalogKeys.subjects(entry).forEach(subject -> drop(subject, entry, batch));
    forget(Sweep.EXPIRE, entry, batch);
  }

  /**
   * A later entry about any of a delete's subjects is about the first too, which so speaks for all.
   */
  private void dropSubjects(Entry entry, Batch batch) {
    List<byte[]> keys = CatalogKeys.subjects(entry);
    if (!keys.isEmpty() && shows(keys.getFirst(), entry)) {
      keys.forEach(subject -> batch.delete(space, subject));
      publishedAccounts.forget(entry);
    } else {
      keys.stream().skip(1).forEach(subject -> drop(subject, entry, batch));
    }
  }

  private void drop(byte[] subject, Entry entry, Batch batch) {
    if (shows(subject, entry)) {
      batch.delete(space, subject);
      publishedAccounts.forget(entry);
      if (entry.hasShardNumbers()) {
        shardNumbers = null;
      }
    }
  }

  private boolean shows(byte[] subject, Entry entry) {
    Entry stored = subjects.stored(subject);
    return stored != null && stored.getSequence() == entry.getSequence();
  }

  @Nullable Entry published(byte[] subject) {
    Entry delete = deletes.of(subject);
    return delete != null ? delete : subjects.stored(subject);
  }

  void clear() {
    publishedAccounts.clear();
    placements.clear();
    shardNumbers = null;
    placementsVersion = 0;
    fleet.clear();
    delivered = 0;
    trimmable = 0;
    backedUp = 0;
  }

  private void remember(Entry entry) {
    fleet.remember(entry);
    if (entry.hasPlacement()) {
      placements.put(entry.getPlacement().getShard(), entry);
      placementsVersion = Math.max(placementsVersion, entry.getSequence());
    } else if (entry.hasShardNumbers()) {
      shardNumbers = entry;
    } else if (entry.hasCheckpoint()) {
      delivered = entry.getCheckpoint().getDelivered();
      trimmable = Math.max(delivered, entry.getCheckpoint().getTrimmable());
      backedUp = entry.getCheckpoint().getBackedUp();
    }
  }
}
