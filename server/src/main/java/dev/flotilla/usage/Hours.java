package dev.flotilla.usage;

import static java.util.Objects.requireNonNullElse;

import com.google.common.primitives.Longs;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Balance;
import dev.flotilla.wire.usage.PeriodQuery;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * A ledger shard's record of how each account's usage changed in each hour, counted from 1970.
 *
 * <p>A change goes to the hour in which the ledger counts it. So an hour that is over stays as it
 * was billed, the hours add up to the account's total, and even if most clocks are wrong, usage is
 * only misplaced, and neither lost nor repeated.
 */
public final class Hours {
  /** Over a year of them. The oldest goes by this count, so no clock can make it go early. */
  public static final int KEPT_HOURS = 10_000;

  private static final int CACHED_HOURS = 4_096;
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

  /** Then the account and the hour. The value is the change, as a {@link Usage}. */
  private static final char HOUR = 'h';

  /** The first hour from which the shard's record is whole. */
  private static final char WHOLE_FROM = 'w';

  /** The shard has had usage that belongs to no hour, and the next report says until when. */
  private static final long UNDATED = -1;

  private record OfAccount(long account, long hour) {}

  private final View store;
  private final CachedRecords<OfAccount, Usage> changes;
  private final int shard;
  private final BooleanSupplier hasUsage;

  /** Whether the store is known to have the first whole hour, so that no report need look. */
  private boolean isDated;

  public Hours(View store, int shard, BooleanSupplier hasUsage) {
    this.store = store;
    this.shard = shard;
    this.hasUsage = hasUsage;
    this.changes =
        new CachedRecords<>(
            store, it -> hourKey(it.account, it.hour), Usage.parser(), CACHED_HOURS);
  }

  /** The hour that a time is in. */
  public static int of(long timeMillis) {
    return (int) (timeMillis / HOUR_MILLIS);
  }

  /** A ledger that is founded anew hears all past usage at once. Its report has no time. */
  public void startAnew(Batch batch) {
    isDated = false;
    batch.put(Space.STATE, wholeFromKey(), Longs.toByteArray(UNDATED));
  }

  /** Call it for each report that has a time, before its changes. */
  public void open(long timeMillis, Batch batch) {
    if (isDated) {
      return;
    }
    isDated = true;
    byte[] stored = store.get(Space.STATE, wholeFromKey());
    if (stored == null || Longs.fromByteArray(stored) == UNDATED) {
      batch.put(Space.STATE, wholeFromKey(), Longs.toByteArray(wholeFrom(timeMillis)));
    }
  }

  /**
   * Files the change from {@code before} to the balance's usage, once for an account in a batch.
   */
  public void file(
      long account, long timeMillis, Usage before, Balance.Builder balance, Batch batch) {
    OfAccount hour = new OfAccount(account, of(timeMillis));
    Usage sofar = changes.get(hour);
    if (sofar == null && balance.getHoursKept() < KEPT_HOURS) {
      balance.setHoursKept(balance.getHoursKept() + 1);
    } else if (sofar == null) {
      dropOldest(account, balance, batch);
    }
    Usage change =
        Usages.replace(requireNonNullElse(sofar, Usages.NONE), before, balance.getUsage());
    changes.put(hour, change, batch);
  }

  /**
   * The sum of at most a month's hours, both ends included, but for those that are not {@link
   * #isWhole}. For the loop.
   */
  public Usage changeIn(long account, int firstHour, int lastHour) {
    Usage sum = Usages.NONE;
    for (int hour = firstHour; hour <= lastHour; hour++) {
      Usage change = changes.get(new OfAccount(account, hour));
      sum = change == null || !isWhole(hour) ? sum : Usages.sum(sum, change);
    }
    return sum;
  }

  /** False if the hour may also hold usage of earlier times, which had no date. */
  public boolean isWhole(int hour) {
    return hour >= wholeFrom(hour * HOUR_MILLIS);
  }

  /** A time by which the record had begun, if it is not whole from the start. Otherwise 0. */
  public long begunByMillis(long nowMillis) {
    return Math.max(0, wholeFrom(nowMillis) - 1) * HOUR_MILLIS;
  }

  public void forget(long account, Batch batch) {
    changes.deleteAll(
        Shard.key(shard, HOUR).int64(account).bytes(), it -> it.account == account, batch);
  }

  /** Each stored hour's change, by account and then by the hour's start. */
  public static Map<Long, NavigableMap<Instant, Usage>> allIn(View store, int shard) {
    Map<Long, NavigableMap<Instant, Usage>> accounts = new TreeMap<>();
    byte[] prefix = Shard.key(shard, HOUR).bytes();
    try (View.Scan scan = store.scanPrefix(Space.STATE, prefix)) {
      while (scan.next()) {
        accounts
            .computeIfAbsent(
                ByteBuffer.wrap(scan.key()).getLong(prefix.length), _ -> new TreeMap<>())
            .put(
                Instant.ofEpochMilli(hourOf(scan.key()) * HOUR_MILLIS),
                Records.parse(Usage.parser(), scan.value()));
      }
    }
    return accounts;
  }

  /** See {@link CachedRecords#store}. */
  public boolean store(int limit, Batch batch) {
    return changes.store(limit, batch);
  }

  private void dropOldest(long account, Balance.Builder balance, Batch batch) {
    try (View.Scan scan = scanFrom(store, account, 0)) {
      if (scan.next()) {
        changes.delete(new OfAccount(account, hourOf(scan.key())), batch);
        balance.setHoursFrom(Math.max(balance.getHoursFrom(), hourOf(scan.key()) + 1));
      }
    }
  }

  /** Throws {@code BAD_REQUEST} if the record does not reach back to the period. */
  public void checkReach(PeriodQuery period, long keptFromHour, long nowMillis) {
    long first = Math.max(wholeFrom(nowMillis), keptFromHour);
    if ((period.hasFromHour() ? period.getFromHour() : period.getToHour()) < first) {
      throw Code.BAD_REQUEST.because(
          "usage by the hour is known only from " + Instant.ofEpochMilli(first * HOUR_MILLIS));
    }
  }

  /** The period's counts, and the sizes at its end. For any thread. */
  public Usage sum(View snapshot, PeriodQuery period, Usage total) {
    return sum(hour -> scanFrom(snapshot, period.getAccount(), hour), period, total);
  }

  /** Sums usage, for any record of changes whose keys end with the hour. */
  public static Usage sum(LongFunction<View.Scan> hoursFrom, PeriodQuery period, Usage total) {
    Usage during = Usages.NONE;
    Usage atEnd = total;
    long start = period.hasFromHour() ? period.getFromHour() : period.getToHour();
    try (View.Scan scan = hoursFrom.apply(start)) {
      while (scan.next()) {
        Usage change = Records.parse(Usage.parser(), scan.value());
        if (hourOf(scan.key()) < period.getToHour()) {
          during = Usages.sum(during, change);
        } else {
          atEnd = Usages.replace(atEnd, change, Usages.NONE);
        }
      }
    }
    return period.hasFromHour() ? Usages.withSizes(during, atEnd) : atEnd;
  }

  /** Undated usage, of format 1 or of a lost ledger, has a whole hour in which to arrive. */
  private long wholeFrom(long nowMillis) {
    byte[] stored = store.get(Space.STATE, wholeFromKey());
    long hour =
        stored != null ? Longs.fromByteArray(stored) : hasUsage.getAsBoolean() ? UNDATED : 0;
    return hour == UNDATED ? of(nowMillis) + 2 : hour;
  }

  private View.Scan scanFrom(View view, long account, long hour) {
    return view.scan(Space.STATE, hourKey(account, hour), hourKey(account, Long.MAX_VALUE));
  }

  private byte[] hourKey(long account, long hour) {
    return Shard.key(shard, HOUR).int64(account).int64(hour).bytes();
  }

  private static long hourOf(byte[] key) {
    return Longs.fromByteArray(Arrays.copyOfRange(key, key.length - Long.BYTES, key.length));
  }

  private byte[] wholeFromKey() {
    return Shard.key(shard, WHOLE_FROM).bytes();
  }
}
