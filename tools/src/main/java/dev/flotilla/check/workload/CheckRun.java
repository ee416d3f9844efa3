package dev.flotilla.check.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.RateLimiter;
import dev.flotilla.check.call.CheckedDatabase;
import dev.flotilla.check.call.Edges;
import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Roster;
import dev.flotilla.check.history.Operation.Setting;
import dev.flotilla.client.ClusterFile;
import dev.flotilla.client.Http;
import dev.flotilla.client.Sql;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/**
 * One run against a cluster, in ten accounts of its own: one whose databases last, one that reuses
 * names, one that keeps crossing its storage limit, one whose groups and tokens come and go, one
 * whose databases are restored in place, one that runs jobs, two that have quotas, and two whose
 * settings change.
 */
public final class CheckRun implements AutoCloseable {
  /** How long set-up and the audit wait for a cluster that does not answer. */
  static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final int LARGE_EVERY = 6;
  private static final int MAX_IN_FLIGHT = 2_000;
  private static final double USAGE_READINGS_PER_SECOND = 4;
  private static final int LIST_PAUSE_MILLIS = 1_000;
  private static final int EXPORT_PAUSE_MILLIS = 2_000;

  /** Past the limit on an idle transaction. */
  private static final int LONGEST_IDLE_MILLIS = 12_000;

  /**
   * How hard a run works.
   *
   * @param rate transactions a second on the lasting databases, however slowly they are answered
   * @param names how many names are being created and deleted at a time
   * @param megabytes the least size of every sixth lasting database
   */
  public record Load(int rate, int databases, int names, int megabytes) {
    public Load {
      checkArgument(
          rate > 0 && databases > 0 && names > 0, "rate, databases and names must be positive");
    }
  }

  private final Http http = new Http(MAX_IN_FLIGHT);
  private final List<CheckedDatabase> databases = new ArrayList<>();
  private final List<CheckedAccount> tenants = new ArrayList<>();
  private final Load load;
  private final String adminToken;
  private final JsonLines<Operation> history;
  private final Edges edges;
  private final Transactions transactions;
  private final CheckedAccount lasting;
  private final CheckedAccount reusing;
  private final CheckedAccount limited;
  private final LimitCycle limitCycle;
  private final Optional<OtherFeatures> otherFeatures;

  /** Makes the accounts and the lasting databases, for which the cluster must be well. */
  public CheckRun(ClusterFile cluster, Load load, Path historyFile) throws IOException {
    this(cluster, load, historyFile, /* isLight= */ false);
  }

  private CheckRun(ClusterFile cluster, Load load, Path historyFile, boolean isLight)
      throws IOException {
    this.load = load;
    adminToken = cluster.adminToken();
    history = new JsonLines<>(historyFile);
    edges = new Edges(cluster, http, history);
    transactions = new Transactions(edges);
    lasting = new CheckedAccount(edges, cluster.adminToken(), "lasting", null);
    reusing = new CheckedAccount(edges, cluster.adminToken(), "reusing", null);
    limited = new CheckedAccount(edges, cluster.adminToken(), "limited", LimitCycle.LIMIT_BYTES);
    PhaseEnd setUp = PhaseEnd.after(PATIENCE);
    limitCycle = new LimitCycle(edges, limited, setUp);
    Collections.addAll(tenants, lasting, reusing, limited);
    otherFeatures = isLight ? Optional.empty() : Optional.of(new OtherFeatures(setUp));
    for (int i = 0; i < load.databases(); i++) {
      databases.add(
          load.megabytes() > 0 && i % LARGE_EVERY == 1
              ? withLog("db-" + i, setUp, LogSchema.ballast(load.megabytes()))
              : withLog("db-" + i, setUp));
    }
  }

  /** A run with only transactions, creates, deletes, lists, usage and a storage limit. */
  public static CheckRun light(ClusterFile cluster, Load load, Path historyFile)
      throws IOException {
    return new CheckRun(cluster, load, historyFile, /* isLight= */ true);
  }

  private CheckedDatabase withLog(String name, PhaseEnd setUp, Sql... moreTables) {
    CheckedDatabase database = lasting.mustCreate(name, setUp);
    checkState(
        setUp.retry(() -> transactions.migrate(database, moreTables), done -> done),
        "cannot make the tables of %s",
        database.name());
    return database;
  }

  public void run(Duration duration) {
    run(PhaseEnd.after(duration).reached());
  }

  /** Returns when {@code over} says so and every request has ended. */
  public void run(BooleanSupplier over) {
    PhaseEnd end = new PhaseEnd(over);
    try (Clients onlookers = new Clients();
        Clients clients = new Clients()) {
      clients.start(() -> atRate(load.rate(), end, () -> transactions.any(anyDatabase())));
      clients.start(() -> atRate(USAGE_READINGS_PER_SECOND, end, this::readUsage));
      clients.start(() -> limitCycle.run(end));
      clients.start(() -> listInPages(reusing, end));
      otherFeatures.ifPresent(features -> features.start(clients, end));
      for (int i = 0; i < load.names(); i++) {
        String prefix = "name-" + i + "-";
        clients.start(() -> reuseNames(prefix, end, onlookers));
      }
    }
  }

  /** Call it after {@link #run}, once the faults are over. */
  public void audit() {
    FinalAudit auditor = new FinalAudit(edges, PhaseEnd.after(PATIENCE));
    try (Clients clients = new Clients()) {
      for (CheckedAccount tenant : tenants) {
        clients.start(() -> auditor.audit(tenant));
      }
    }
  }

  private static void atRate(double perSecond, PhaseEnd end, Runnable operation) {
    RateLimiter pace = RateLimiter.create(perSecond);
    Semaphore room = new Semaphore(MAX_IN_FLIGHT);
    try (Clients clients = new Clients()) {
      while (!end.passed()) {
        pace.acquire();
        if (room.tryAcquire()) {
          clients.start(() -> {
            operation.run();
            room.release();
          });
        }
      }
    }
  }

  /** The first few are hot enough for transactions to collide, and the last are often idle. */
  private CheckedDatabase anyDatabase() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    CheckedDatabase database =
        databases.get((int) (Math.pow(random.nextDouble(), 3) * databases.size()));
    return random.nextBoolean() ? database : lasting.byName(database.name(), database.id());
  }

  private void readUsage() {
    switch (ThreadLocalRandom.current().nextInt(4)) {
      case 0 -> lasting.readUsage(edges.any(), anyDatabase());
      case 1 -> reusing.readUsage(edges.any());
      default -> lasting.readUsage(edges.any());
    }
  }

  private static void listInPages(CheckedAccount tenant, PhaseEnd end) {
    while (!end.passed()) {
      tenant.listInPages(1 << ThreadLocalRandom.current().nextInt(1, 8));
      PhaseEnd.dawdle(LIST_PAUSE_MILLIS);
    }
  }

  private void export(PhaseEnd end) {
    while (!end.passed()) {
      Exports.export(edges, anyDatabase());
      PhaseEnd.dawdle(EXPORT_PAUSE_MILLIS);
    }
  }

  private void idleInTransactions(PhaseEnd end) {
    while (!end.passed()) {
      PhaseEnd idle =
          PhaseEnd.after(
              Duration.ofMillis(ThreadLocalRandom.current().nextInt(LONGEST_IDLE_MILLIS)));
      transactions.straddle(
          databases.getLast(), /* holdsLock= */ false, () -> idle.retry(end::passed, over -> over));
    }
  }

  private void reuseNames(String prefix, PhaseEnd end, Clients onlookers) {
    for (int i = 0; !end.passed(); i++) {
      Name name = reusing.name(prefix + i);
      new NameReuse(edges, reusing, transactions, name, end, onlookers).run();
    }
  }

  @Override
  public void close() throws IOException {
    http.close();
    edges.close();
    history.close();
  }

  /** What a light workload leaves out. */
  private final class OtherFeatures {
    private final List<Configuring> settings = new ArrayList<>();
    private final List<QuotaCycle> quotas = new ArrayList<>();
    private final CheckedAccount rotating;
    private final CheckedAccount configured;
    private final CheckedAccount sized;
    private final CheckedAccount restored;
    private final Lingering lingering;
    private final Migrating migrating;
    private final Rotation rotation;
    private final GroupRotation groupRotation;
    private final CheckedDatabase template;
    private final Mover moving;

    OtherFeatures(PhaseEnd setUp) {
      rotating = new CheckedAccount(edges, adminToken, "rotating", null);
      configured = new CheckedAccount(edges, adminToken, "configured", null);
      sized = new CheckedAccount(edges, adminToken, "sized", null);
      restored = new CheckedAccount(edges, adminToken, "restored", null);
      moving = new Mover(edges, adminToken);
      rotation = new Rotation(edges, lasting, lasting.mustCreate("rotating", setUp));
      groupRotation = new GroupRotation(edges, rotating, rotating.mustCreate("db", setUp));
      for (Setting setting : Setting.values()) {
        // The two limits refuse the same writes, so they are kept apart.
        CheckedAccount tenant = setting == Setting.SIZE_LIMIT ? sized : configured;
        settings.add(new Configuring(edges, tenant, setting, setUp));
      }
      for (QuotaCycle.Holder holder : QuotaCycle.Holder.values()) {
        quotas.add(new QuotaCycle(edges, adminToken, holder, setUp));
        tenants.add(quotas.getLast().account);
      }
      lingering = new Lingering(edges, restored, setUp);
      CheckedAccount migrated = new CheckedAccount(edges, adminToken, "migrated", null);
      migrating = new Migrating(edges, migrated, setUp);
      template = withLog("template", setUp);
      Collections.addAll(tenants, rotating, configured, sized, restored, migrated);
    }

    void start(Clients clients, PhaseEnd end) {
      Brancher branching = new Brancher(edges, lasting, transactions);
      clients.start(() -> StatusWatch.run(edges, adminToken, end));
      clients.start(() -> StatusWatch.locate(edges, adminToken, databases, end));
      clients.start(() -> idleInTransactions(end));
      clients.start(() -> branching.chains(CheckRun.this::anyDatabase, end));
      clients.start(() -> branching.litters(template, end));
      clients.start(() -> export(end));
      clients.start(() -> new Rewinding(edges, restored).run(end));
      clients.start(() -> lingering.run(/* temporary= */ false, end));
      clients.start(() -> lingering.run(/* temporary= */ true, end));
      clients.start(() -> new Misunderstandings(edges, lasting, template).run(end));
      settings.forEach(setting -> clients.start(() -> setting.run(end)));
      clients.start(() -> migrating.run(end));
      clients.start(() -> moving.run(migrating::anyDatabase, end));
      for (QuotaCycle quota : quotas) {
        clients.start(() -> quota.run(end));
        clients.start(() -> moving.run(quota::name, end));
      }
      clients.start(() -> rotation.run(end));
      clients.start(() -> groupRotation.run(end));
      clients.start(() -> new Revocation(edges, rotating).run(end));
      for (Roster roster : Roster.values()) {
        Editing editing = new Editing(edges, rotating, roster);
        clients.start(() -> editing.edit(end));
        clients.start(() -> editing.watch(end));
      }
      clients.start(() -> listInPages(lasting, end));
      clients.start(() -> moving.run(() -> anyDatabase().name(), end));
      clients.start(() -> moving.run(this::anyOddity, end));
      clients.start(() -> moving.run(limitCycle::anyDatabase, end));
      clients.start(() -> Heating.run(edges, databases::getFirst, end));
      clients.start(() -> Heating.run(edges, () -> byName(anyOddity()), end));
      clients.start(() -> FarReading.run(() -> anyDatabase().name(), this::ownerOf, end));
      clients.start(() -> FarReading.run(this::anyOddity, this::ownerOf, end));
    }

    private CheckedDatabase byName(Name name) {
      return ownerOf(name).byName(name, "");
    }

    private CheckedAccount ownerOf(Name name) {
      return tenants.stream()
          .filter(tenant -> tenant.name(name.database()).equals(name))
          .findFirst()
          .orElseThrow();
    }

    /** A database to which something besides queries is likely to happen soon. */
    private Name anyOddity() {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      return switch (random.nextInt(11)) {
        case 0 -> template.name();
        case 1 -> rotation.name();
        case 2, 3 -> lasting.newest();
        case 4, 5 -> settings.get(random.nextInt(settings.size())).name();
        case 6 -> restored.newest();
        case 7 -> lingering.name();
        default -> reusing.newest();
      };
    }
  }
}
