package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.collect.ImmutableSet;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.host.Fold;
import dev.flotilla.wire.host.Stay;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.PeriodQuery;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * What the deleted databases whose {@link HourlyUsage} is gone have used, by group. Each value is a
 * Usage: how the counts and the sizes changed in that hour. Sums have keys of their own, so that a
 * query reads few.
 *
 * <pre>
 * g account / hour          all of the account's groups
 * g account name/ hour      all that have had this name
 * g account name./ hour     those of them whose id is known
 * g account name.id/ hour   one group
 * </pre>
 *
 * Each group's last key has the counts of all hours, and stays when old hours are given up.
 */
final class FoldedUsage {
  static final char TAG = 'g';
  private static final long ALL_HOURS = Long.MAX_VALUE;

  private record Row(long account, String group, long hour) {}

  private final View store;
  private final int shard;
  private final Map<Row, Usage> unstored = new LinkedHashMap<>();

  FoldedUsage(View store, int shard) {
    this.store = store;
    this.shard = shard;
  }

  /** What changed between two samples belongs to the hour of the first. */
  void add(Fold.Item item) {
    Stay stay = item.getStay();
    DatabaseUsage database = stay.getDatabase();
    long hour = stay.getFirstHour();
    Usage before = Usages.NONE;
    NavigableMap<Long, Usage> samples = new TreeMap<>(item.getSamplesMap());
    samples.put(Long.MAX_VALUE, database.getUsage());
    for (Map.Entry<Long, Usage> next : samples.tailMap(hour, false).entrySet()) {
      Usage change = Usages.replace(next.getValue(), before, Usages.NONE);
      add(item.getAccount(), database.getGroup(), database.getGroupId(), hour, change);
      hour = next.getKey();
      before = next.getValue();
    }
  }

  void add(long account, String group, String groupId, long hour, Usage change) {
    Set<String> names =
        groupId.isEmpty()
            ? ImmutableSet.of(group, "")
            : ImmutableSet.of(group, "", group + ".", group + "." + groupId);
    for (String name : names) {
      unstored.merge(new Row(account, name, hour), change, Usages::sum);
      unstored.merge(new Row(account, name, ALL_HOURS), change, Usages::sum);
    }
  }

  /** Call it once, after the last {@link #add}. */
  void store(Batch batch) {
    unstored.forEach((row, change) -> {
      Usage sofar = get(row).orElse(Usages.NONE);
      batch.put(STATE, key(row), Usages.sum(sofar, change).toByteArray());
    });
  }

  /**
   * The period's counts, and the sizes at its end. Empty if the group has had nothing folded. An
   * empty name or id means any.
   */
  Optional<Usage> sum(PeriodQuery period, String group, String groupId) {
    return sum(period, groupId.isEmpty() ? group : group + "." + groupId);
  }

  /** The part of a name's sum that may belong to any of the groups that have had it. */
  Usage sumWithoutId(PeriodQuery period, String group) {
    return Usages.replace(
        sum(period, group).orElse(Usages.NONE),
        sum(period, group + ".").orElse(Usages.NONE),
        Usages.NONE);
  }

  private Optional<Usage> sum(PeriodQuery period, String group) {
    Row all = new Row(period.getAccount(), group, ALL_HOURS);
    LongFunction<View.Scan> hoursFrom =
        hour -> store.scan(STATE, key(new Row(period.getAccount(), group, hour)), key(all));
    return get(all).map(total -> Hours.sum(hoursFrom, period, total));
  }

  private Optional<Usage> get(Row row) {
    return Optional.ofNullable(Records.get(store, STATE, key(row), Usage.parser()));
  }

  private byte[] key(Row row) {
    return Shard.key(shard, TAG)
        .int64(row.account())
        .text(row.group() + "/")
        .int64(row.hour())
        .bytes();
  }
}
