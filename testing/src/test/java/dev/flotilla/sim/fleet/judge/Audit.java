package dev.flotilla.sim.fleet.judge;

import static dev.flotilla.sim.fleet.judge.Check.EXACT_USAGE;
import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;
import static dev.flotilla.sim.fleet.judge.Check.NO_ORPHANS;
import static dev.flotilla.sim.fleet.judge.Check.ONE_HISTORY;
import static dev.flotilla.sim.fleet.judge.Check.PROGRESS;
import static dev.flotilla.sim.fleet.judge.Check.TIMELY_USAGE;
import static dev.flotilla.sim.fleet.judge.Check.WORKS_WITHOUT_CENTRE;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Sql;
import dev.flotilla.sim.fleet.workload.Life;
import dev.flotilla.sim.fleet.workload.Management;
import dev.flotilla.sim.fleet.workload.Name;
import dev.flotilla.sim.fleet.workload.Name.Change;
import dev.flotilla.sim.fleet.workload.Ran;
import dev.flotilla.sim.fleet.workload.Target;
import dev.flotilla.sim.fleet.workload.Tenant;
import dev.flotilla.sim.fleet.workload.Tenant.Counts;
import dev.flotilla.sim.fleet.workload.Transactions;
import dev.flotilla.sql.connection.Backing;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.shard.Usage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Questions a fleet whose faults have ended, one call at a time, and demands exact answers. */
public final class Audit {
  private static final Duration POLL = Duration.ofMillis(200);
  private static final int LIMIT_BYTES = 20_000;

  private final Fleet fleet;
  private final World world;
  private final Management management;
  private final Transactions transactions;
  private int accountsTried;

  public Audit(Fleet fleet, Management management, Transactions transactions) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.management = management;
    this.transactions = transactions;
  }

  /** With the centre down, each database that is known to exist answers at every edge. */
  public void requireQueriesWork(Tenant tenant) {
    for (Name name : tenant.names()) {
      for (Life life : List.copyOf(name.lives())) {
        if (life.wasAcknowledged() && !name.mayBeDeleted(life, Life.NEVER)) {
          for (Machine edge : fleet.edges()) {
            Target target =
                name.hadRotation || world.random().nextBoolean()
                    ? Target.byName(name)
                    : Target.byToken(life);
            eventually(
                WORKS_WITHOUT_CENTRE,
                Fleet.PATIENCE,
                () -> transactions.read(edge, target),
                ran -> ran.reply().ok());
          }
        }
      }
    }
  }

  /** Reads every database in full, and compares them with the list and the account's usage. */
  public void requireExactBooks(Tenant tenant) {
    List<Life> live = new ArrayList<>();
    for (Database database : succeed(() -> management.list(edge(), tenant)).getDatabasesList()) {
      live.add(tenant.name(database.getName()).life(database));
    }
    for (Name name : tenant.names()) {
      if (live.stream().noneMatch(life -> life.name == name)) {
        Reply<?> absent = world.await(management.describe(edge(), name));
        NO_ORPHANS.require(absent.is(Code.NOT_FOUND), "%s is not listed, yet %s", name, absent);
      }
    }
    long storageBytes = live.stream().mapToLong(this::inspect).sum();
    Counts least = tenant.surelyCommitted();
    Counts most = tenant.possiblyCommitted();
    eventually(
        NO_ORPHANS,
        Tenant.MAX_LAG,
        () -> management.usage(edge(), tenant),
        reply -> reply.ok() && reply.value().getDatabases() == live.size());
    Usage usage =
        eventually(
                EXACT_USAGE,
                Tenant.MAX_LAG,
                () -> management.usage(edge(), tenant),
                reply ->
                    reply.ok()
                        && least.atMost(Counts.of(reply.value()))
                        && reply.value().getStorageBytes() == storageBytes)
            .value();
    EXACT_USAGE.require(Counts.of(usage).atMost(most), "%s exceeds %s", usage, most);
    Usage parts = succeed(() -> management.usageByDatabase(edge(), tenant));
    EXACT_USAGE.require(
        least.atMost(Counts.of(parts))
            && Counts.of(parts).atMost(most)
            && parts.getStorageBytes() == storageBytes
            && parts.getDatabases() == live.size(),
        "the databases add up to %s, and their account has %s",
        parts,
        usage);
  }

  /**
   * A new account grows past a limit, is refused in time, and can still be read.
   *
   * @param beforeGrowth runs once the limit is set and nothing more is needed from the centre
   */
  public void requireLimitWorks(Runnable beforeGrowth) {
    Tenant tenant =
        new Tenant(succeed(() -> management.createAccount(edge(), "audit-" + accountsTried++)));
    Name name = tenant.name("db");
    Change create = name.beginCreate(world.nanos());
    Target target =
        Target.byToken(name.life(succeed(() -> management.create(edge(), name, create))));
    succeed(() -> management.setLimit(edge(), tenant, OptionalLong.of(LIMIT_BYTES)));
    Ran small = world.await(transactions.write(edge(), target, 1));
    PROGRESS.require(small.didAll(), "a write under the limit gave %s", small);

    beforeGrowth.run();
    world.await(transactions.insert(edge(), target, 2 * LIMIT_BYTES));
    eventually(
        TIMELY_USAGE,
        Tenant.MAX_LAG,
        () -> transactions.insert(edge(), target, 1),
        Ran::wasBlocked);
    Ran read = world.await(transactions.read(edge(), target));
    TIMELY_USAGE.require(read.didAll(), "a read over the limit gave %s", read);
  }

  /** An account that is over its limit gets none. */
  public void makeCheckpoints(Tenant tenant, String name) {
    for (Database database : succeed(() -> management.list(edge(), tenant)).getDatabasesList()) {
      Reply<?> made = world.await(management.checkpoint(edge(), tenant, database, name));
      EXPECTED_ERRORS.require(made.ok() || (tenant.hadLimit && made.is(Code.BLOCKED)), "%s", made);
    }
  }

  /** Those of all the tenant's databases. */
  public List<Checkpoint> checkpointsOf(Tenant tenant) {
    return succeed(() -> management.list(edge(), tenant)).getDatabasesList().stream()
        .map(it -> succeed(() -> management.checkpoints(edge(), tenant, it)))
        .flatMap(it -> it.getCheckpointsList().stream())
        .toList();
  }

  /** Gives the bytes that the database's pages take. */
  private long inspect(Life life) {
    var statements = List.of(Sql.INTEGRITY_CHECK, Sql.PAGE_COUNT, Sql.FREE_PAGES, Sql.READ);
    Ran ran =
        eventually(
            PROGRESS,
            Fleet.PATIENCE,
            () -> transactions.read(edge(), Target.byToken(life), statements),
            it -> it.reply().ok());
    String verdict = ran.column(Sql.INTEGRITY_CHECK).getFirst().getText().toStringUtf8();
    ONE_HISTORY.require(verdict.equals("ok"), "%s is corrupt: %s", life, verdict);
    long pages =
        ran.column(Sql.PAGE_COUNT).getFirst().getInteger()
            - ran.column(Sql.FREE_PAGES).getFirst().getInteger();
    Usage usage = succeed(() -> management.describe(edge(), life.name)).getUsage();
    EXACT_USAGE.require(
        Counts.of(usage).equals(Counts.of(life.history()))
            && usage.getStorageBytes() == pages * Backing.PAGE_BYTES,
        "%s has %s pages and %s, but reports %s",
        life,
        pages,
        Counts.of(life.history()),
        usage);
    return usage.getStorageBytes();
  }

  private <T> T succeed(Supplier<CompletableFuture<Reply<T>>> call) {
    return eventually(PROGRESS, Fleet.PATIENCE, call, Reply::ok).value();
  }

  private <T> T eventually(
      Check check, Duration limit, Supplier<CompletableFuture<T>> call, Predicate<T> good) {
    long deadline = world.nanos() + limit.toNanos();
    while (true) {
      T outcome = world.await(call.get());
      if (good.test(outcome)) {
        return outcome;
      }
      check.require(world.nanos() < deadline, "after %s, still %s", limit, outcome);
      world.runFor(POLL);
    }
  }

  private Machine edge() {
    return fleet.anyEdge();
  }
}
