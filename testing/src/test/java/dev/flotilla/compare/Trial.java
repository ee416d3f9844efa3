package dev.flotilla.compare;

import static com.google.common.base.Ascii.toLowerCase;

import dev.flotilla.bench.load.Popularity;
import dev.flotilla.compare.Meter.Measured;
import dev.flotilla.compare.Meter.Sent;
import dev.flotilla.compare.Plan.Schemas;
import java.io.IOException;
import java.text.DecimalFormat;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes one running system through the plan. */
final class Trial {
  private static final int CREATORS = 128;
  private static final int HOT_CLIENTS = 64;
  private static final int NEIGHBOUR_PER_SECOND = 200;
  private static final Duration UNTIL_DONE = Duration.ofHours(2);
  private static final Duration WARM_UP_STEP = Duration.ofSeconds(2);
  private static final Duration SETTLING = Duration.ofSeconds(1);

  /** A system is warm once its compilers take less than this share of its CPU. */
  private static final double COMPILING_WHEN_WARM = 0.02;

  private final Plan plan;
  private final Servers servers;
  private final Target target;
  private final Clients threads;
  private final Table table;
  private final int databases;
  private final Workload workload;

  Trial(Plan plan, Servers servers, Target target, Clients threads, Table table, int databases) {
    this.plan = plan;
    this.servers = servers;
    this.target = target;
    this.threads = threads;
    this.table = table;
    this.databases = databases;
    this.workload = new Workload(target, databases);
  }

  void run() throws IOException {
    boolean first = true;
    for (Schemas schemas : plan.schemas.stream().distinct().sorted().toList()) {
      String variant = schemas == Schemas.MIXED ? " mixed" : "";
      create(schemas, first, variant);
      first = false;
      for (int wanted : plan.activeCounts) {
        int active = Math.min(wanted, databases);
        // Zipf's tail would otherwise meet its first write, and prepare it, while it is measured.
        repeat(active, number -> new Sent(true, workload.query((int) number, true)));
        for (Via via : plan.ways) {
          target.use(via);
          measure(active, via == Via.HTTP ? variant : " " + toLowerCase(via.name()));
        }
        target.use(Via.HTTP);
      }
    }
    if (plan.hot) {
      measureClosed(1, 0, List.of(HOT_CLIENTS), "");
      measureClosed(1, 1, List.of(HOT_CLIENTS), "");
    }
    if (plan.large > 0) {
      for (int number = 0; number < plan.large; number++) {
        workload.create(new Tenant(number, /* ownSchema= */ false, Tenant.LARGE_ROWS)).join();
      }
      servers.flushDisk();
      measure(plan.large, " large");
      IntStream.range(0, plan.large).parallel().forEach(workload::checkEveryRow);
    }
  }

  private void measure(int active, String variant) throws IOException {
    for (double writes : plan.writeShares) {
      double peak = measureClosed(active, writes, plan.clientCounts, variant);
      for (double rate : plan.openRates) {
        measureOpen(active, writes, rate, peak, variant);
      }
    }
  }

  /** After the shared variant, the mixed one keeps the databases that the two have in common. */
  private void create(Schemas schemas, boolean all, String variant) {
    List<Tenant> tenants =
        IntStream.range(0, databases)
            .mapToObj(number -> new Tenant(number, schemas == Schemas.MIXED && number % 2 == 1))
            .filter(tenant -> all || tenant.ownSchema())
            .toList();
    Measured measured =
        repeat(tenants.size(), i -> new Sent(true, workload.create(tenants.get((int) i))));
    table.print(tenants.size(), "create" + variant, CREATORS, measured, measured.all());
    servers.flushDisk();
  }

  /** Gives the best rate. */
  private double measureClosed(
      int active, double writes, List<Integer> clientCounts, String variant) throws IOException {
    Supplier<Sent> query = queries(active, writes);
    target.expect(active);
    warmUp(Collections.max(clientCounts), query);
    double peak = 0;
    for (int clients : clientCounts) {
      Supplier<List<Long>> busy = Cpu.percentsFromNow(target.processes());
      Supplier<List<Long>> ownBusy = Cpu.percentsFromNow(List.of(ProcessHandle.current()));
      Measured measured = closed(clients, Duration.ofSeconds(plan.seconds), query);
      if (plan.showsBusy) {
        System.err.printf("# %% of a core: servers %s, client %s%n", busy.get(), ownBusy.get());
      }
      workload.checkEveryRow(0);
      String work = "%.0f%% writes%s".formatted(100 * writes, variant);
      table.print(active, work, clients, measured, measured.all());
      peak = Math.max(peak, measured.perSecond());
    }
    return peak;
  }

  private void measureOpen(int active, double writes, double rate, double peak, String variant) {
    Supplier<Sent> query = queries(active, writes);
    double perSecond = rate < 1 ? rate * peak : rate;
    OpenLoop.run(meter(), threads, perSecond, SETTLING, query);
    Duration time = Duration.ofSeconds(plan.seconds);
    Supplier<Sent> beside = () -> new Sent(false, workload.query(plan.neighbour, false));
    Optional<CompletableFuture<Measured>> neighbour =
        plan.neighbour == 0
            ? Optional.empty()
            : Optional.of(
                CompletableFuture.supplyAsync(
                    () -> OpenLoop.run(meter(), threads, NEIGHBOUR_PER_SECOND, time, beside)));
    Measured measured = OpenLoop.run(meter(), threads, perSecond, time, query);
    String work = "open " + new DecimalFormat("0.##").format(rate);
    if (writes < 1) {
      table.print(active, work + " reads" + variant, 0, measured, measured.reads());
    }
    if (writes > 0) {
      table.print(active, work + " writes" + variant, 0, measured, measured.writes());
    }
    neighbour
        .map(CompletableFuture::join)
        .ifPresent(it -> table.print(1, work + " neighbour", 0, it, it.reads()));
  }

  private void warmUp(int clients, Supplier<Sent> query) throws IOException {
    List<ProcessHandle> processes = target.processes();
    long seconds = 0;
    double compiling = 1;
    target.setWarmingUp(true);
    // A compiler thread that ends takes its time with it, so a share below 0 says nothing.
    while (seconds < plan.warmUpSeconds && (compiling < 0 || compiling >= COMPILING_WHEN_WARM)) {
      double all = Cpu.micros(processes);
      double compilers = Cpu.compilerMicros(processes);
      closed(clients, WARM_UP_STEP, query);
      compiling = (Cpu.compilerMicros(processes) - compilers) / (Cpu.micros(processes) - all);
      seconds += WARM_UP_STEP.toSeconds();
    }
    target.setWarmingUp(false);
    if (seconds > WARM_UP_STEP.toSeconds()) {
      System.err.printf("# warm-up: %d s, then %.0f%% compiling%n", seconds, 100 * compiling);
    }
  }

  private Supplier<Sent> queries(int active, double writes) {
    Popularity popularity = new Popularity(active, plan.skew, 0);

    return () -> {
      ThreadLocalRandom random = ThreadLocalRandom.current();
      boolean write = random.nextDouble() < writes;
      long shift = (long) (System.nanoTime() / 1e9 * plan.shiftsPerSecond);
      return new Sent(
          write,
          workload.query(Math.floorMod(popularity.draw(random, 0) + shift, databases), write));
    };
  }

  private Measured closed(int clients, Duration time, Supplier<Sent> query) {
    return new ClosedLoop(meter(), Long.MAX_VALUE, time, _ -> query.get()).run(threads, clients);
  }

  private Measured repeat(int count, LongFunction<Sent> request) {
    return new ClosedLoop(meter(), count, UNTIL_DONE, request).run(threads, CREATORS);
  }

  private Meter meter() {
    return new Meter(target.processes());
  }
}
