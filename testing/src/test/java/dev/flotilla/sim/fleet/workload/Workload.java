package dev.flotilla.sim.fleet.workload;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fault;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.Reply;
import dev.flotilla.sim.fleet.Scenario;
import dev.flotilla.sim.fleet.workload.Name.Change;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.ReadRegions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * Callers who arrive at random, whether or not earlier ones have been answered. They share a few
 * names, so that their calls collide, and each seed has its own mix of calls.
 */
public final class Workload {
  private static final int MAX_IN_FLIGHT = 60;
  private static final int MAX_TENANTS = 3;
  private static final int MAX_TEMPLATE_BRANCHES = 32;
  private static final int MAX_RESTORES = 24;
  private static final long MILLISECOND = 1_000_000;

  /** The first names are never deleted, so that they build long histories and exact counts. */
  private static final int LASTING_NAMES = 2;

  private final Fleet fleet;
  private final World world;
  private final RandomGenerator random;
  private final Client client;
  private final Management management;
  private final Transactions transactions;
  private final List<Tenant> tenants = new ArrayList<>();

  /** Each kind of call appears as often as its weight. */
  private final List<Runnable> mix = new ArrayList<>();

  /** Creates and deletes whose outcome is unknown, and whose callers mean to ask again. */
  private final List<Supplier<CompletableFuture<Reply<Database>>>> unsettled = new ArrayList<>();

  private final Set<Life> withReadRegions = new HashSet<>();
  private final int names;
  private final boolean branches;
  private final int largestRow;
  private final long meanGapNanos;
  private int accountsTried;
  private int templateBranches;
  private int restores;
  private Name favourite;
  private boolean running;

  public Workload(
      Fleet fleet,
      Client client,
      Management management,
      Transactions transactions,
      Scenario scenario) {
    this.fleet = fleet;
    this.world = fleet.world();
    this.random = world.random();
    this.client = client;
    this.management = management;
    this.transactions = transactions;
    this.names = LASTING_NAMES + random.nextInt(1, 7);
    this.branches = random.nextInt(3) == 0;
    // The largest makes a commit that is split over several log entries.
    this.largestRow = random.nextInt(12) == 0 ? 700_000 : 12_000;
    this.meanGapNanos = random.nextLong(15_000_000, 60_000_000) * (scenario.isLong() ? 3 : 1);

    weigh(8, 16, () -> transactions.read(fleet.anyEdge(), anyTarget()));
    weigh(3, 10, () -> thenRead(transactions.write(fleet.anyEdge(), anyTarget(), anySize())));
    weigh(0, 6, () -> thenRead(transactions.insert(fleet.anyEdge(), anyTarget(), anySize())));
    weigh(0, 4, () -> transactions.interact(fleet.anyEdge(), anyTarget(), anySize()));
    weigh(0, 2, this::writeRepeatedly);
    weigh(0, 2, this::writeInCrowd);
    weigh(2, 8, () -> create(anyName(0)));
    weigh(0, 5, () -> delete(anyName(LASTING_NAMES)));
    weigh(0, 2, () -> management.describe(fleet.anyEdge(), anyName(0)));
    weigh(0, 2, () -> management.list(fleet.anyEdge(), anyTenant()));
    weigh(1, 2, () -> management.usage(fleet.anyEdge(), anyTenant()));
    weigh(0, 1, this::changeLimit);
    weigh(0, 1, () -> management.rotateTokens(fleet.anyEdge(), anyName(1)));
    weigh(0, 1, this::createTenant);
    weigh(1, 3, this::askAgain);
    if (random.nextInt(10) == 0) {
      weigh(8, 16, this::branchTemplate);
    }
    if (!scenario.faults().contains(Fault.CLOCK_JUMP) && random.nextInt(3) == 0) {
      weigh(1, 3, this::restore);
    }
    if (random.nextBoolean()) {
      Mover mover = new Mover(fleet, client);
      weigh(1, 8, () -> mover.move(anyName(0)));
    }
    if (scenario.hasReadRegions()) {
      weigh(1, 1, this::changeReadRegions);
    }
    arrive();
    if (scenario.spreadsReads() || scenario.hasReadRegions()) {
      readFavourite();
    }
  }

  public List<Tenant> tenants() {
    return tenants;
  }

  public void start() {
    running = true;
  }

  public void stop() {
    running = false;
  }

  public boolean isIdle() {
    return client.inFlight() == 0 && !transactions.isThinking();
  }

  private void createTenant() {
    management
        .createAccount(fleet.anyEdge(), "org-" + accountsTried++)
        .thenAccept(reply -> {
          if (reply.ok() && tenants.size() < MAX_TENANTS) {
            tenants.add(new Tenant(reply.value()));
          }
        });
  }

  /** Repeats one call whose outcome is unknown. False if there is none. */
  public boolean askAgain() {
    if (unsettled.isEmpty()) {
      return false;
    }
    untilSettled(unsettled.remove(random.nextInt(unsettled.size())), /* wasUnknown= */ true);
    return true;
  }

  private void arrive() {
    int burst = random.nextInt(10) == 0 ? random.nextInt(2, 8) : 1;
    for (int i = 0; running && i < burst && client.inFlight() < MAX_IN_FLIGHT; i++) {
      if (!tenants.isEmpty()) {
        mix.get(random.nextInt(mix.size())).run();
      } else if (client.inFlight() == 0) {
        createTenant();
      }
    }
    world.after(Duration.ofNanos((long) (random.nextExponential() * meanGapNanos)), this::arrive);
  }

  /** One database at a time is read far more than the rest, and on after its delete. */
  private void readFavourite() {
    if (running && !tenants.isEmpty() && client.inFlight() < MAX_IN_FLIGHT / 2) {
      if (favourite == null || random.nextInt(100) == 0) {
        favourite = anyName(0);
      }
      Machine edge = fleet.anyEdge();
      Target target = targetIn(favourite);
      transactions.read(edge, target);
      // The second may find the first one's question under way, and a write between the two.
      if (random.nextInt(4) == 0) {
        transactions
            .insert(fleet.anyEdge(), target, anySize())
            .thenRun(() -> readAgain(edge, target));
      }
    }
    world.after(
        Duration.ofNanos((long) (random.nextExponential() * meanGapNanos)), this::readFavourite);
  }

  private void readAgain(Machine edge, Target target) {
    if (running) {
      transactions.read(edge, target);
    }
  }

  private void create(Name name) {
    create(name, fleet::anyEdge);
  }

  private void create(Name name, Supplier<Machine> edge) {
    Change change = name.beginCreate(client.stamp());
    untilSettled(() -> management.create(edge.get(), name, change), false);
  }

  /**
   * Branches a lasting database from some time in its past, which may never be refused as wrong.
   */
  private void restore() {
    Tenant tenant = tenants.getFirst();
    Name source = tenant.name("db-" + random.nextInt(LASTING_NAMES));
    long born = source.lives().stream().mapToLong(it -> it.createdAt).min().orElse(Life.NEVER);
    if (restores < MAX_RESTORES && born < world.nanos() - MILLISECOND) {
      Name name = tenant.name(source.text + Tenant.BRANCH + "-past-" + restores++);
      Change change = name.beginCreate(client.stamp());
      // Commits are dated in milliseconds, so it is the end of one.
      long millis = random.nextLong(born / MILLISECOND, world.nanos() / MILLISECOND);
      change.asOf = (millis + 1) * MILLISECOND - 1;
      untilSettled(() -> management.create(fleet.anyEdge(), name, change), false);
    }
  }

  /** Fills a database, and then branches it so often at one edge that it becomes a template. */
  private void branchTemplate() {
    Tenant tenant = tenants.getFirst();
    Name template = tenant.name("template");
    if (template.lives().isEmpty()) {
      create(template);
    } else if (template.lives().stream().allMatch(life -> life.history().isEmpty())) {
      transactions.write(fleet.anyEdge(), Target.byName(template), anySize());
    } else if (templateBranches < MAX_TEMPLATE_BRANCHES) {
      create(
          tenant.name(template.text + Tenant.BRANCH + templateBranches++), fleet.edges()::getFirst);
    } else {
      Name branch = tenant.name(template.text + Tenant.BRANCH + random.nextInt(templateBranches));
      switch (random.nextInt(8)) {
        case 0 -> delete(template);
        case 1, 2 -> delete(branch);
        default -> transactions.write(fleet.anyEdge(), Target.byName(branch), anySize());
      }
    }
  }

  private void delete(Name name) {
    Change change = name.beginDelete(client.stamp());
    untilSettled(() -> management.delete(fleet.anyEdge(), name, change), false);
  }

  /** Some callers give up, and some repeat a call that has had its answer. */
  private void untilSettled(Supplier<CompletableFuture<Reply<Database>>> call, boolean wasUnknown) {
    call.get()
        .thenAccept(reply -> {
          boolean open = reply.unknown() || (wasUnknown && reply.isTransient());
          if (random.nextInt(8) == 0 ? !reply.unknown() && !reply.isTransient() : open) {
            unsettled.add(call);
          }
          if (reply.ok()) {
            Database database = reply.value();
            tenants.stream()
                .filter(tenant -> tenant.claims.account() == database.getAccount())
                .forEach(tenant -> probe(tenant.name(database.getName()).life(database)));
          }
        });
  }

  private void writeRepeatedly() {
    Life life = anyTarget().life();
    if (life != null) {
      transactions.writeRepeatedly(life, anySize());
    }
  }

  /** The first write warms the database, and shows its leader. */
  private void writeInCrowd() {
    Target target = anyTarget();
    transactions
        .write(fleet.anyEdge(), target, anySize())
        .thenCompose(_ -> transactions.insert(fleet.anyEdge(), target, anySize()))
        .thenAccept(ran ->
            fleet.edges().stream()
                .filter(it -> ran.didAll() && it.name().equals(ran.reply().value().servedBy()))
                .forEach(leader ->
                    transactions.read(leader, target).thenRun(() -> crowd(leader, target))));
  }

  /** Their drafts overtake each other and a transaction, and the rest run as a batch. */
  private void crowd(Machine leader, Target target) {
    Runnable caller =
        () -> {
          if (!running || client.inFlight() >= MAX_IN_FLIGHT) {
            return;
          }
          switch (random.nextInt(40)) {
            case 0, 1 -> transactions.interact(leader, target, anySize());
            case 2, 3, 4, 5, 6 -> transactions.insert(fleet.anyEdge(), target, anySize());
            default -> transactions.insert(leader, target, random.nextInt(300));
          }
        };
    long delayNanos = 0;
    for (int i = random.nextInt(2, 50); i > 0; i--) {
      delayNanos += random.nextInt(i > 25 ? 25 : 2) == 0 ? random.nextLong(5 * MILLISECOND) : 0;
      world.after(Duration.ofNanos(delayNanos), caller);
    }
  }

  private void thenRead(CompletableFuture<Ran> write) {
    write.thenAccept(ran -> {
      if (ran.didAll() && random.nextBoolean()) {
        probe(ran.life());
      }
    });
  }

  /** Reads right after an acknowledgement, when a stale answer is likeliest. */
  private void probe(Life life) {
    if (running) {
      boolean byToken = life.route != null && random.nextBoolean();
      Machine edge = fleet.anyEdge();
      transactions.read(edge, byToken ? Target.byToken(life) : Target.byName(life.name));
    }
  }

  /** Each change closes the outposts, so most names are left alone once they have some. */
  private void changeReadRegions() {
    Name name = favourite == null || random.nextBoolean() ? anyName(0) : favourite;
    ReadRegions.Builder regions = ReadRegions.newBuilder();
    switch (random.nextInt(8)) {
      case 0 -> {}
      case 1 -> regions.setChoice(ReadRegions.Choice.AUTO);
      default -> regions.setChoice(ReadRegions.Choice.ALL);
    }
    if (withReadRegions.addAll(name.lives()) || random.nextInt(4) == 0) {
      management.setReadRegions(fleet.anyEdge(), name, regions.build());
    }
  }

  private void changeLimit() {
    OptionalLong bytes =
        random.nextInt(3) == 0 ? OptionalLong.of(random.nextLong(200_000)) : OptionalLong.empty();
    management.setLimit(fleet.anyEdge(), anyTenant(), bytes);
  }

  private Tenant anyTenant() {
    return tenants.get(random.nextBoolean() ? 0 : random.nextInt(tenants.size()));
  }

  private Name anyName(int first) {
    if (branches && random.nextInt(3) == 0) {
      String suffix = Tenant.BRANCH.repeat(random.nextInt(4) == 0 ? 2 : 1);
      return anyTenant()
          .name("db-" + random.nextInt(LASTING_NAMES - 1, LASTING_NAMES + 1) + suffix);
    }
    return anyTenant().name("db-" + random.nextInt(first, names));
  }

  /**
   * A token is mostly the name's latest, and sometimes rotated, or that of a database that is gone.
   */
  private Target anyTarget() {
    return targetIn(anyName(0));
  }

  private Target targetIn(Name name) {
    List<Life> known = name.lives().stream().filter(life -> life.route != null).toList();
    if (known.isEmpty() || random.nextBoolean()) {
      return Target.byName(name);
    }
    return random.nextInt(5) == 0
        ? Target.byToken(known.get(random.nextInt(known.size()))).withFirstToken()
        : Target.byToken(known.getLast());
  }

  private int anySize() {
    return switch (random.nextInt(30)) {
      case 0 -> largestRow;
      case 1, 2, 3, 4 -> random.nextInt(9_000);
      default -> random.nextInt(300);
    };
  }

  private void weigh(int least, int most, Runnable call) {
    for (int weight = random.nextInt(least, most + 1); weight > 0; weight--) {
      mix.add(call);
    }
  }
}
