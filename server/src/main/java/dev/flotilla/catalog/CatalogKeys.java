package dev.flotilla.catalog;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.flotilla.storage.Key;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The layout of a catalog on a node's disk.
 *
 * <pre>
 * e sequence        the entry
 * s shard sequence  some of the shard's published entries; see {@link ShardIndex}
 * t shard           its tally
 * h                 the header
 * </pre>
 *
 * <p>Every other key names a subject, such as an account or a database's name, and holds the last
 * published entry about it. Tags are lower-case letters, and other tags are free for the log's
 * owner.
 */
final class CatalogKeys {
  static final byte[] FIRST = tag('a');
  static final byte[] END = Key.after(tag('z'));
  static final byte[] HEADER = tag('h');
  static final byte[] NAMES = tag('n');
  static final byte[] GROUPS = tag('g');
  static final byte[] TALLIES = tag('t');
  static final byte[] PLACEMENTS = tag('p');
  static final byte[] CHECKPOINT = tag('c');
  static final byte[] SHARD_NUMBERS = tag('r');
  static final byte[] NODES = tag('f');
  static final byte[] VOTERS = tag('v');
  static final byte[] LEVEL = tag('w');
  static final byte[] OPENINGS = tag('i');
  static final byte[] EXPIRING = tag('x');
  static final byte[] PINNED_ACCOUNTS = tag('b');

  /** A subject's key, for a hash table. It is comparable, since tenants choose their names. */
  @SuppressWarnings("ArrayRecordComponent") // It is compared by its content.
  record Subject(byte[] key, int hash) implements Comparable<Subject> {
    Subject(byte[] key) {
      this(key, Arrays.hashCode(key));
    }

    boolean isWithin(byte[] from, byte[] until) {
      return Arrays.compareUnsigned(from, key) <= 0 && Arrays.compareUnsigned(key, until) < 0;
    }

    @Override
    public int compareTo(Subject other) {
      return Arrays.compareUnsigned(key, other.key);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Subject subject && Arrays.equals(key, subject.key);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private CatalogKeys() {}

  static byte[] entry(long sequence) {
    return new Key().tag('e').int64(sequence).bytes();
  }

  static byte[] inShard(int shard, long sequence) {
    return new Key().tag('s').int32(shard).int64(sequence).bytes();
  }

  /** The sequence number from the key of an entry, or of its place in its shard. */
  static long sequenceOf(byte[] key) {
    return ByteBuffer.wrap(key).getLong(key.length - Long.BYTES);
  }

  static byte[] tally(int shard) {
    return new Key().tag('t').int32(shard).bytes();
  }

  static byte[] account(long id) {
    return new Key().tag('a').int64(id).bytes();
  }

  static byte[] slug(String slug) {
    return new Key().tag('o').text(slug).bytes();
  }

  static byte[] group(long account, String name) {
    return new Key().tag('g').int64(account).text(name).bytes();
  }

  static byte[] database(long account, String name) {
    return new Key().tag('n').int64(account).text(name).bytes();
  }

  /** Group ids all have one length, so the name can follow. */
  static byte[] inGroup(String groupId, String name) {
    return new Key().tag('m').text(groupId + name).bytes();
  }

  static byte[] expiring(Database database) {
    return new Key().tag('x').int64(database.getAccount()).text(database.getName()).bytes();
  }

  static byte[] placement(int shard) {
    return new Key().tag('p').int32(shard).bytes();
  }

  static byte[] lastEntries(int block) {
    return new Key().tag('l').int32(block).bytes();
  }

  static byte[] node(String name) {
    return new Key().tag('f').text(name).bytes();
  }

  /** Later openings sort first, so a scan from any sequence number finds the epoch of it. */
  static byte[] opening(long sequence) {
    return new Key().tag('i').int64(~sequence).bytes();
  }

  static byte[] request(ByteString requestKey) {
    return Bytes.concat(tag('k'), requestKey.toByteArray());
  }

  /** The subjects that an entry is about. */
  static List<byte[]> subjects(Entry entry) {
    return switch (entry.getChangeCase()) {
      case ACCOUNT -> subjects(entry.getAccount());
      case DATABASE_CREATED, DATABASE_DELETED, DATABASE_CHANGED, MOVE_STARTED, MOVE_ENDED ->
          subjects(Changes.database(entry));
      case GROUP_CREATED -> subjects(entry.getGroupCreated());
      case GROUP_DELETED -> subjects(entry.getGroupDeleted());
      case PLACEMENT -> List.of(placement(entry.getPlacement().getShard()));
      case NODE -> List.of(node(entry.getNode().getName()));
      case VOTERS -> List.of(VOTERS);
      case LEVEL -> List.of(LEVEL);
      case CHECKPOINT -> List.of(CHECKPOINT);
      case LAST_ENTRIES -> List.of(lastEntries(entry.getLastEntries().getBlock()));
      case SHARD_NUMBERS -> List.of(SHARD_NUMBERS);
      case OPENING ->
          entry.getOpening().getPermanent() ? List.of(opening(entry.getSequence())) : List.of();
      case OBJECT_RESTORED, OBJECT_REMOVED, REFUSAL -> List.of();
      case CHANGE_NOT_SET ->
          throw new IllegalStateException(
              "catalog entry " + entry.getSequence() + " was written by a later release");
    };
  }

  private static List<byte[]> subjects(Account account) {
    List<byte[]> keys = new ArrayList<>(List.of(account(account.getId()), slug(account.getSlug())));
    if (!account.getRegion().isEmpty()) {
      keys.add(new Key().tag('b').int64(account.getId()).bytes());
    }
    return keys;
  }

  private static List<byte[]> subjects(Database database) {
    List<byte[]> keys = new ArrayList<>();
    keys.add(database(database.getAccount(), database.getName()));
    if (!database.getGroupId().isEmpty()) {
      keys.add(inGroup(database.getGroupId(), database.getName()));
    }
    if (database.hasExpiry()) {
      keys.add(expiring(database));
    }
    return keys;
  }

  private static List<byte[]> subjects(Group group) {
    return List.of(group(group.getAccount(), group.getName()));
  }

  private static byte[] tag(char tag) {
    return new byte[] {(byte) tag};
  }
}
