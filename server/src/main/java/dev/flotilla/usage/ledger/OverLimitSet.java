package dev.flotilla.usage.ledger;

import com.google.common.primitives.Longs;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.usage.QuotaSet;
import dev.flotilla.wire.usage.QuotaUpdate;
import dev.flotilla.wire.usage.Standing;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A ledger shard's own {@link QuotaSet}, which is part of its replicated state. */
final class OverLimitSet {
  /** Then the account. The value is the account too. */
  private static final char MEMBER = 'o';

  /** Then the account. The value is its {@link Standing}. */
  private static final char STANDING = 'S';

  private static final char VERSION = 'v';

  private final int shard;
  private final QuotaSet set;

  OverLimitSet(View store, int shard) {
    this.shard = shard;
    this.set = new QuotaSet(shard);
    List<Long> accounts = new ArrayList<>();
    try (View.Scan scan = store.scanPrefix(Space.STATE, Shard.key(shard, MEMBER).bytes())) {
      while (scan.next()) {
        accounts.add(Longs.fromByteArray(scan.value()));
      }
    }
    Map<Long, Standing> standings = new LinkedHashMap<>();
    byte[] prefix = Shard.key(shard, STANDING).bytes();
    try (View.Scan scan = store.scanPrefix(Space.STATE, prefix)) {
      while (scan.next()) {
        standings.put(
            ByteBuffer.wrap(scan.key()).getLong(prefix.length),
            Records.parse(Standing.parser(), scan.value()));
      }
    }
    byte[] version = store.get(Space.STATE, Shard.key(shard, VERSION).bytes());
    set.reset(version == null ? 0 : Longs.fromByteArray(version), accounts, standings);
  }

  /** Part of applying the log entry at {@code index}. */
  void set(long index, long account, boolean over, Batch batch) {
    if (set.contains(account) == over) {
      return;
    }
    set.change(nextVersion(index, batch), account, over);
    byte[] key = Shard.key(shard, MEMBER).int64(account).bytes();
    if (over) {
      batch.put(Space.STATE, key, Longs.toByteArray(account));
    } else {
      batch.delete(Space.STATE, key);
    }
  }

  /** Likewise. */
  void set(long index, long account, Standing standing, Batch batch) {
    if (set.standing(account).equals(standing)) {
      return;
    }
    set.change(nextVersion(index, batch), account, standing);
    byte[] key = Shard.key(shard, STANDING).int64(account).bytes();
    if (standing.equals(Standing.getDefaultInstance())) {
      batch.delete(Space.STATE, key);
    } else {
      batch.put(Space.STATE, key, standing.toByteArray());
    }
  }

  private long nextVersion(long index, Batch batch) {
    // After an override, versions are ahead of the log's indexes.
    long version = set.version() > index ? set.version() + 1 : index;
    batch.put(Space.STATE, Shard.key(shard, VERSION).bytes(), Longs.toByteArray(version));
    return version;
  }

  /** Makes every copy take the whole set again. */
  void startAnew(long version, Batch batch) {
    QuotaUpdate whole = set.since(0);
    set.reset(version, whole.getOverList(), whole.getStandingsMap());
    batch.put(Space.STATE, Shard.key(shard, VERSION).bytes(), Longs.toByteArray(version));
  }

  boolean hasReached(long era) {
    return era == 0 || set.version() >= firstVersionOf(era);
  }

  /** Above all that the lost entries can have given out, and the first indexes of the era. */
  static long firstVersionOf(long era) {
    return (era << Integer.SIZE) + Integer.MAX_VALUE;
  }

  QuotaUpdate since(long version) {
    return set.since(version);
  }
}
