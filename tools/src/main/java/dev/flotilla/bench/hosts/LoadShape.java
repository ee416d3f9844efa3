package dev.flotilla.bench.hosts;

import dev.flotilla.bench.app.App;
import dev.flotilla.bench.load.Workload;

/** The three loads. They differ in their databases, and in how far queries spread over them. */
enum LoadShape {
  USUAL(36_000, 0.99),
  WIDE(200_000, 0.8),
  FULL(1_000, 0.99);

  private static final double GOLDEN_RATIO = (Math.sqrt(5) - 1) / 2;

  /** It makes the mean of the sizes 5 MB. */
  private static final double SIZE_SKEW = 11.25;

  final int databases;
  private final double zipf;

  LoadShape(int databases, double zipf) {
    this.databases = databases;
    this.zipf = zipf;
  }

  Workload workload(int databases) {
    Workload workload = new Workload();
    workload.databases = databases;
    workload.accounts = Math.min(300, databases);
    workload.ownSchemas = 0.5;
    workload.zipf = zipf;
    // Reads of sleeping databases count with the others.
    workload.idleSeconds = Double.POSITIVE_INFINITY;
    return workload;
  }

  /** A full database has 1 to 50 MB, whatever its popularity. */
  int blocks(int index) {
    double megabytes = 1 + 49 * Math.pow(index * GOLDEN_RATIO % 1, SIZE_SKEW);
    return this == FULL ? (int) (megabytes * 1e6 / App.BLOCK_BYTES) : 1;
  }
}
