package dev.flotilla.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The options that say what is sent, and how fast. */
public final class Workload {
  @Option(names = "--databases", description = "Databases to create and query.")
  public int databases = 1_000;

  @Option(names = "--accounts", description = "Accounts that own them.")
  public int accounts = 10;

  @Option(names = "--rate", description = "Queries a second.")
  public double rate = 2_000;

  @Option(
      names = "--lifecycles",
      description = "Databases a second to create, migrate, seed, query and delete.")
  public double lifecycles = 20;

  @Option(names = "--missing", description = "Queries a second to names that do not exist.")
  public double missing;

  @Option(names = "--empty", description = "Requests a second that ask an edge for nothing.")
  public double empty;

  @Option(
      names = "--own-schemas",
      description = "The share of databases whose schema is like no other's.")
  public double ownSchemas;

  @Option(names = "--writes", description = "The share of queries that write.")
  public double writes = 0.1;

  @Option(names = "--remote", description = "The share of queries that enter at another site.")
  public double remote = 0.2;

  @Option(
      names = "--group-tokens",
      description = "The share of databases that are queried with their group's token.")
  public double groupTokens = 0.25;

  @Option(names = "--zipf", description = "The skew of popularity; 0 is uniform.")
  public double zipf = 0.99;

  @Option(
      names = "--drift",
      description = "Databases a second that go from least to most popular, pushing the rest down.")
  public double drift = 5;

  @Option(
      names = "--idle",
      description = "Seconds without a query after which a database's next read is a wake-up.")
  public double idleSeconds = 30;

  @Option(names = "--timeout", description = "Seconds after which a request has failed.")
  int timeoutSeconds = 10;

  @Option(names = "--threads", description = "The generator's threads.")
  public int threads = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8);

  @Option(names = "--seed", description = "The seed of the traffic.")
  public long seed = 1;

  /** What the databases' names start with, where several workloads run side by side. */
  public String prefix = "";

  public Duration timeout() {
    return Duration.ofSeconds(timeoutSeconds);
  }

  public void validate() {
    checkArgument(databases > 0, "--databases must be at least 1");
    checkArgument(accounts > 0, "--accounts must be at least 1");
    checkArgument(threads > 0, "--threads must be at least 1");
    checkArgument(timeoutSeconds > 0, "--timeout must be at least 1");
    checkArgument(rate > 0 && rate <= 1e7, "--rate must be above 0, and at most 10000000");
    checkRange("--lifecycles", lifecycles, 1_000_000);
    checkRange("--missing", missing, 1_000_000);
    checkRange("--empty", empty, 1_000_000);
    checkRange("--own-schemas", ownSchemas, 1);
    checkRange("--writes", writes, 1);
    checkRange("--remote", remote, 1);
    checkRange("--group-tokens", groupTokens, 1);
    checkRange("--zipf", zipf, 10);
    checkRange("--drift", drift, 1_000_000);
    checkRange("--idle", idleSeconds, 1_000_000);
  }

  private static void checkRange(String option, double value, int most) {
    checkArgument(value >= 0 && value <= most, "%s must be from 0 to %s", option, most);
  }
}
