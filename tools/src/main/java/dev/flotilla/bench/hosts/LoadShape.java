package dev.flotilla.bench.hosts;

import com.google.common.collect.ImmutableList;
import dev.flotilla.bench.app.App;
import dev.flotilla.bench.load.Workload;
import java.util.List;

/** The loads. They differ in their databases, in how queries spread over them, and in the hosts. */
enum LoadShape {
  USUAL(36_000, 0.99, ImmutableList.of(1, 1, 1)),
  WIDE(200_000, 0.8, ImmutableList.of(1, 1, 1)),
  FULL(1_000, 0.99, ImmutableList.of(1, 1, 1)),
  /** Databases of a real customer's sizes: see {@link #blocks}. */
  SIZED(2_000, 0.8, ImmutableList.of(1, 1, 1)),

  /** The usual load, with every database at the first site. */
  LEADER(36_000, 0.99, ImmutableList.of(4, 3, 3)),
  /** The target's busiest region, which has the fleet's hottest database. */
  REGION(30_000, 0.99, ImmutableList.of(5, 5, 5));

  static final int SITES = 3;

  private static final double GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;

  /** It makes the mean of the sizes 5 MB. */
  private static final double SIZE_SKEW = 11.25;

  /** Of a log-logistic spread with a median of 1 MB. It makes the mean about 3 MB. */
  private static final double SIZE_SPREAD = 0.75;

  private static final double MAX_MEGABYTES = 500;

  final int databases;

  /** Of each host, by its site. */
  final ImmutableList<Integer> cores;

  private final double zipf;

  LoadShape(int databases, double zipf, ImmutableList<Integer> cores) {
    this.databases = databases;
    this.zipf = zipf;
    this.cores = cores;
  }

  /** The sites that have databases. */
  int homes() {
    return this == LEADER ? 1 : SITES;
  }

  int siteDelayMillis() {
    return this == REGION ? 2 : 0;
  }

  /** What is offered side by side. The workloads' rates add up to the load's own. */
  List<Workload> workloads(int databases) {
    Workload ordinary = workload(databases, this == REGION ? 75 : 300, zipf);
    ordinary.ownSchemas = 0.5;
    ordinary.rate = this == REGION ? 30_000 : 5_000;
    ordinary.lifecycles = this == REGION ? 450 : 60;
    return this == REGION ? List.of(ordinary, hottest()) : List.of(ordinary);
  }

  /** One database gets nearly all of it, and it is another one every 5 s. */
  private static Workload hottest() {
    Workload hot = workload(24, 2, 10);
    hot.prefix = "hot-";
    hot.drift = 0.2;
    hot.rate = 35_000;
    hot.lifecycles = 0;
    return hot;
  }

  private static Workload workload(int databases, int accounts, double zipf) {
    Workload workload = new Workload();
    workload.databases = databases;
    workload.accounts = Math.min(accounts, databases);
    workload.zipf = zipf;
    // Reads of sleeping databases count with the others.
    workload.idleSeconds = Double.POSITIVE_INFINITY;
    return workload;
  }

  /** Whatever its popularity, a full database has 1 to 50 MB, and a sized one up to 500. */
  int blocks(int index) {
    double rank = index * GOLDEN_RATIO % 1;
    double megabytes =
        switch (this) {
          case FULL -> 1 + 49 * Math.pow(rank, SIZE_SKEW);
          case SIZED -> Math.min(MAX_MEGABYTES, Math.pow(rank / (1 - rank), SIZE_SPREAD));
          default -> 0;
        };
    return Math.max(1, (int) (megabytes * 1e6 / App.BLOCK_BYTES));
  }
}
