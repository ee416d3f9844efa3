package dev.flotilla.catalog;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Placement;
import dev.flotilla.wire.feed.Horizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The last entry about each account, group, name and shard. A delete stays until it is trimmed.
 *
 * <p>Reads see the log's tail too, because an entry can be acknowledged before any replica knows
 * that it is published. Only {@link #placements} and {@link #delivered} do not.
 */
public final class CatalogMap {
  /** The group that every account is born with. It has no entry. */
  public static final String DEFAULT_GROUP = "default";

  private final View view;
  private final Space space;
  private final Tail tail;
  private final TreeMap<Integer, Entry> placements = new TreeMap<>();
  private long delivered;

  CatalogMap(View view, Space space, Tail tail) {
    this.view = view;
    this.space = space;
    this.tail = tail;
    range(Keys.PLACEMENTS, Keys.PLACEMENTS, Entry::hasPlacement, Integer.MAX_VALUE)
        .forEach(this::remember);
    Entry checkpoint = stored(Keys.CHECKPOINT);
    if (checkpoint != null) {
      remember(checkpoint);
    }
  }

  public @Nullable Entry account(long id) {
    return latest(Keys.account(id));
  }

  public @Nullable Entry account(String slug) {
    return latest(Keys.slug(slug));
  }

  /** The last create or delete of a group. */
  public @Nullable Entry group(long account, String name) {
    return latest(Keys.group(account, name));
  }

  public static Group defaultGroup(long account) {
    return Group.newBuilder().setAccount(account).setName(DEFAULT_GROUP).build();
  }

  public List<Group> groups(long account) {
    List<Group> groups = new ArrayList<>(List.of(defaultGroup(account)));
    byte[] prefix = Keys.group(account, "");
    for (Entry entry : range(prefix, prefix, Entry::hasGroupCreated, Integer.MAX_VALUE)) {
      groups.add(entry.getGroupCreated());
    }
    return groups;
  }

  public boolean hasDatabases(Group group) {
    byte[] prefix = Keys.inGroup(group.getId(), "");
    return !range(prefix, prefix, Entry::hasDatabaseCreated, 1).isEmpty();
  }

  /** The last create or delete under a name. */
  public @Nullable Entry database(long account, String name) {
    return latest(Keys.database(account, name));
  }

  /** An account's first databases past a name. */
  public List<Database> databases(long account, String afterName, int limit) {
    byte[] from = Keys.database(account, afterName + '\0');
    return range(Keys.database(account, ""), from, Entry::hasDatabaseCreated, limit).stream()
        .map(Entry::getDatabaseCreated)
        .toList();
  }

  /** The entry that a request with this key made in the last day. */
  public @Nullable Entry request(ByteString requestKey) {
    return latest(Keys.request(requestKey));
  }

  public @Nullable Entry checkpoint() {
    return latest(Keys.CHECKPOINT);
  }

  public @Nullable Entry shardNumbers() {
    return latest(Keys.SHARD_NUMBERS);
  }

  /** The published entry that last placed each shard. */
  public SortedMap<Integer, Entry> placementEntries() {
    return Collections.unmodifiableSortedMap(placements);
  }

  public List<Placement> placements() {
    return placements.values().stream().map(Entry::getPlacement).toList();
  }

  /** Every entry up to this one has been committed by its shard. */
  public long delivered() {
    return delivered;
  }

  /** Folds in a published entry. One behind the horizon leaves what sweeping it would have. */
  void apply(Entry entry, Horizon horizon, Batch batch) {
    byte[] value = entry.toByteArray();
    boolean gone = Sweep.leavesNothing(entry) && entry.getSequence() <= horizon.getTrimmed();
    for (byte[] subject : Keys.subjects(entry)) {
      if (gone) {
        batch.delete(space, subject);
      } else {
        batch.put(space, subject, value);
      }
    }
    if (!entry.getRequestKey().isEmpty() && entry.getSequence() > horizon.getExpired()) {
      batch.put(space, Keys.request(entry.getRequestKey()), value);
    }
    remember(entry);
  }

  /** Drops the subjects of a trimmed delete, and the request key of an expired entry. */
  void forget(Sweep sweep, Entry entry, Batch batch) {
    List<byte[]> subjects = List.of();
    if (sweep == Sweep.TRIM && Sweep.leavesNothing(entry)) {
      subjects = Keys.subjects(entry);
    } else if (sweep == Sweep.EXPIRE && !entry.getRequestKey().isEmpty()) {
      subjects = List.of(Keys.request(entry.getRequestKey()));
    }
    for (byte[] subject : subjects) {
      Entry stored = stored(subject);
      if (stored != null && stored.getSequence() == entry.getSequence()) {
        batch.delete(space, subject);
      }
    }
  }

  void clear() {
    placements.clear();
    delivered = 0;
  }

  private void remember(Entry entry) {
    if (entry.hasPlacement()) {
      placements.put(entry.getPlacement().getShard(), entry);
    } else if (entry.hasCheckpoint()) {
      delivered = entry.getCheckpoint().getDelivered();
    }
  }

  private @Nullable Entry latest(byte[] subject) {
    Entry unpublished = tail.subjects().get(subject);
    return unpublished != null ? unpublished : stored(subject);
  }

  private @Nullable Entry stored(byte[] subject) {
    return Records.get(view, space, subject, Entry.parser());
  }

  /** The first wanted entries whose subjects have {@code prefix}, starting at {@code from}. */
  private List<Entry> range(byte[] prefix, byte[] from, Predicate<Entry> wanted, int limit) {
    byte[] until = Key.after(prefix);
    Map<byte[], Entry> unpublished = tail.subjects().subMap(from, until);
    TreeMap<byte[], Entry> found = new TreeMap<>(Arrays::compareUnsigned);
    try (View.Scan scan = view.scan(space, from, until)) {
      while (found.size() < limit && scan.next()) {
        Entry entry = Records.parse(Entry.parser(), scan.value());
        if (wanted.test(entry) && !unpublished.containsKey(scan.key())) {
          found.put(scan.key(), entry);
        }
      }
    }
    found.putAll(unpublished);
    return found.values().stream().filter(wanted).limit(limit).toList();
  }
}
