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
import dev.flotilla.wire.usage.PeriodQuery;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * What the deleted databases whose {@link Stays} are gone have used, by group. The group with no
 * name is the sum of all the account's groups, so that a query reads the keys of one group only.
 *
 * <pre>
 * g account group/ hour   Usage: how the counts and the sizes changed in that hour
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

  /** What changed between two marks belongs to the hour of the first. */
  void add(Fold.Item item) {
    Stay stay = item.getStay();
    String group = stay.getDatabase().getGroup();
    long hour = stay.getFirstHour();
    Usage before = Usages.NONE;
    NavigableMap<Long, Usage> marks = new TreeMap<>(item.getMarksMap());
    marks.put(Long.MAX_VALUE, stay.getDatabase().getUsage());
    for (Map.Entry<Long, Usage> next : marks.tailMap(hour, false).entrySet()) {
      add(item.getAccount(), group, hour, Usages.replace(next.getValue(), before, Usages.NONE));
      hour = next.getKey();
      before = next.getValue();
    }
  }

  void add(long account, String group, long hour, Usage change) {
    for (String name : ImmutableSet.of(group, "")) {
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

  /** The period's counts, and the sizes at its end. Empty if the group has had nothing folded. */
  Optional<Usage> sum(PeriodQuery period, String group) {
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
