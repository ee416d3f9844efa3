package dev.flotilla.usage.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Hours;
import dev.flotilla.usage.Source;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.shard.Command;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Report;
import dev.flotilla.wire.usage.Total;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads the hours from a ledger shard's state and the log that follows it, away from any node. */
public final class LedgerCopy {
  private final View state;
  private final int shard;
  private final Map<Long, NavigableMap<Instant, Usage>> hours;
  private final Map<Source, Total> laterTotals = new HashMap<>();

  public LedgerCopy(View state, int shard) {
    this.state = state;
    this.shard = shard;
    this.hours = Hours.allIn(state, shard);
  }

  /** Takes the log's next command. Audits correct only sizes, and are left out. */
  public void apply(ByteString command) {
    Report report =
        Records.parse(Report.parser(), Records.parse(Command.parser(), command).getOwn());
    Instant hour = Instant.ofEpochMilli(report.getTimeMillis()).truncatedTo(ChronoUnit.HOURS);
    for (Total total : report.getTotalsList()) {
      Total counted = counted(Source.of(total));
      if (Source.isLater(total, counted)) {
        laterTotals.put(Source.of(total), total);
        if (report.getTimeMillis() != 0) {
          Usage change = Usages.replace(Usages.NONE, counted.getUsage(), total.getUsage());
          hours
              .computeIfAbsent(total.getAccount(), _ -> new TreeMap<>())
              .merge(hour, change, Usages::sum);
        }
      }
    }
  }

  /** By account, and then by the hour's start. */
  public Map<Long, NavigableMap<Instant, Usage>> hours() {
    return hours;
  }

  private Total counted(Source source) {
    return laterTotals.computeIfAbsent(
        source,
        _ ->
            requireNonNullElse(
                Records.get(
                    state, Space.STATE, LedgerShard.totalKey(shard, source), Total.parser()),
                Total.getDefaultInstance()));
  }
}
