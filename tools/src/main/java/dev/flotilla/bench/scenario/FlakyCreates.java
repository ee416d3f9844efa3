package dev.flotilla.bench.scenario;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.bench.app.Account;
import dev.flotilla.bench.load.Population;
import dev.flotilla.bench.load.Workers;
import dev.flotilla.bench.measure.Tally;
import dev.flotilla.client.AccountClient.Created;
import dev.flotilla.client.EdgeClient;
import dev.flotilla.client.Reply;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Creates an account's databases as a careless backend would, repeating and hanging up. */
final class FlakyCreates {
  static final String ABANDONED_PREFIX = "abandoned-";

  private static final double FLAKY_SHARE = 0.3;

  /** About as long as a create takes, so that hanging up falls before, during and after one. */
  private static final Duration LONGEST_PATIENCE = Duration.ofMillis(10);

  private enum Way {
    /** Sent to two edges at once, with one idempotency key. */
    DOUBLED,
    /** Cut off, then repeated at another edge with the same key. */
    CUT_OFF,
    /** Cut off, then repeated at another edge with no key, so the repeat may be told 409. */
    CUT_OFF_WITHOUT_KEY,
    /** Cut off and forgotten; another name is created instead. The first may or may not exist. */
    ABANDONED
  }

  private final Workers workers;
  private final Population population;
  private final Account account;
  private final Tally tally;
  private final Multiset<String> ways = ConcurrentHashMultiset.create();

  FlakyCreates(Workers workers, Population population, Account account, Tally tally) {
    this.workers = workers;
    this.population = population;
    this.account = account;
    this.tally = tally;
  }

  /** How many creates went each way, and how many of those that hung up had no answer yet. */
  Map<String, Integer> counts() {
    Map<String, Integer> counts = new TreeMap<>();
    ways.forEachEntry(counts::put);
    return counts;
  }

  /** Creates database number {@code index}, and gives its id. */
  CompletableFuture<String> create(int index) {
    RandomGenerator random = new SplittableRandom(index);
    String name = Population.name(index);
    if (random.nextDouble() >= FLAKY_SHARE) {
      ways.add("plain");
      return insist(index, name, name).thenApply(FlakyCreates::idIn);
    }
    Way way = Way.values()[random.nextInt(Way.values().length)];
    ways.add(way.name().toLowerCase(Locale.ROOT));
    return switch (way) {
      case DOUBLED ->
          account
              .at(workers.edge(index, index + 1))
              .createDatabase(name, Account.GROUP, name)
              .thenCombine(insist(index, name, name).thenApply(FlakyCreates::idIn), this::agree);
      case CUT_OFF ->
          hangUp(index, name, name, random)
              .thenCompose(
                  first -> insist(index, name, name).thenApply(r -> agree(first, idIn(r))));
      case CUT_OFF_WITHOUT_KEY ->
          hangUp(index, name, "", random)
              .thenCompose(first -> createOrFind(index, name).thenApply(id -> agree(first, id)));
      case ABANDONED ->
          hangUp(index, ABANDONED_PREFIX + index, "", random)
              .thenCompose(_ -> insist(index, name, name))
              .thenApply(FlakyCreates::idIn);
    };
  }

  private CompletableFuture<Reply<Created>> hangUp(
      int index, String name, String key, RandomGenerator random) {
    EdgeClient edge = workers.edge(index, index + 1);
    Duration patience = Duration.ofNanos(random.nextLong(LONGEST_PATIENCE.toNanos()));
    return account
        .at(new EdgeClient(edge.http(), edge.url(), patience))
        .createDatabase(name, Account.GROUP, key)
        .thenApply(reply -> {
          ways.add("hung_up_before_the_answer", reply.status() == Reply.LOST ? 1 : 0);
          return reply;
        });
  }

  private CompletableFuture<Reply<Created>> insist(int index, String name, String key) {
    return workers.insist(
        index, () -> account.at(population.home(index)).createDatabase(name, Account.GROUP, key));
  }

  private CompletableFuture<String> createOrFind(int index, String name) {
    return insist(index, name, "")
        .thenCompose(reply ->
            reply.status() != 409
                ? CompletableFuture.completedFuture(idIn(reply))
                : workers
                    .insist(index, () -> account.at(population.home(index)).getDatabase(name))
                    .thenApply(found -> found.value().id()));
  }

  private String agree(Reply<Created> other, String id) {
    if (other.ok() && !idIn(other).equals(id)) {
      tally.wrong("one create made both " + other.value().database() + " and " + id);
    }
    return id;
  }

  private static String idIn(Reply<Created> reply) {
    return reply.value().database().id();
  }
}
