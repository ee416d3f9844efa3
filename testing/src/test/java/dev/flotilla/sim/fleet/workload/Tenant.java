package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.EXACT_USAGE;
import static dev.flotilla.sim.fleet.judge.Check.TIMELY_USAGE;
import static dev.flotilla.sim.fleet.workload.Life.NEVER;

import dev.flotilla.auth.Claims;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.shard.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One account: its names, its writes, and whether the usage that it was shown can be true. */
public final class Tenant {
  public static final Duration MAX_LAG = Duration.ofSeconds(5);

  /** A name with this in it is always created as a branch of the name before its last one. */
  static final String BRANCH = "-branch";

  /** A number of transactions, and of the rows that they changed. */
  public record Counts(long writes, long rows) {
    public static Counts of(Usage usage) {
      return new Counts(usage.getWrites(), usage.getRowsWritten());
    }

    public static Counts of(List<Write> writes) {
      return new Counts(writes.size(), writes.stream().mapToLong(write -> write.rows).sum());
    }

    public boolean atMost(Counts other) {
      return writes <= other.writes && rows <= other.rows;
    }
  }

  final Claims.Api claims;

  /** Only an account that has been given a limit may be refused for storage. */
  public boolean hadLimit;

  private final Map<String, Name> names = new LinkedHashMap<>();
  private final List<Write> writes = new ArrayList<>();
  private final List<Reply<Usage>> readings = new ArrayList<>();

  public Tenant(Account account) {
    this.claims = new Claims.Api(account.getId(), account.getSlug(), account.getLedgerShard());
  }

  String slug() {
    return claims.slug();
  }

  public Name name(String text) {
    Name source = text.contains(BRANCH) ? name(text.substring(0, text.lastIndexOf(BRANCH))) : null;
    return names.computeIfAbsent(text, _ -> new Name(this, text, source));
  }

  public List<Name> names() {
    return List.copyOf(names.values());
  }

  Write newWrite(Name name, int rows) {
    writes.add(new Write(writes.size(), name, rows));
    return writes.getLast();
  }

  Write write(long number) {
    return writes.get(Math.toIntExact(number));
  }

  /** The sites have been healthy since {@code healthySince}, which may be never. */
  void onUsage(Reply<Usage> reply, long healthySince) {
    Counts counts = Counts.of(reply.value());
    for (Reply<Usage> earlier : readings) {
      EXACT_USAGE.require(
          earlier.answeredAt() > reply.sentAt() || Counts.of(earlier.value()).atMost(counts),
          "%s gave %s, less than %s",
          reply,
          counts,
          earlier);
    }
    readings.add(reply);
    long due = reply.sentAt() - MAX_LAG.toNanos();
    if (healthySince < due) {
      Counts least = count(write -> write.seenAt() < due);
      TIMELY_USAGE.require(least.atMost(counts), "%s gave %s of %s", reply, counts, least);
    }
  }

  /** The writes that answers have shown. */
  public Counts surelyCommitted() {
    return count(write -> write.seenAt() != NEVER);
  }

  /** Once every live database has been read, only a delete can hide a write. */
  public Counts possiblyCommitted() {
    return count(write ->
        write.seenAt() != NEVER
            || (write.mayBeCommittedBy(NEVER) && write.name.mayHaveBeenDeleted()));
  }

  /** Call it with no call in flight. */
  public void judge() {
    names.values().forEach(Name::judge);
    for (Reply<Usage> reply : readings) {
      Counts counts = Counts.of(reply.value());
      Counts most = count(write -> write.mayBeCommittedBy(reply.answeredAt()));
      EXACT_USAGE.require(counts.atMost(most), "%s gave %s of at most %s", reply, counts, most);
    }
  }

  private Counts count(Predicate<Write> which) {
    return Counts.of(writes.stream().filter(which).toList());
  }
}
