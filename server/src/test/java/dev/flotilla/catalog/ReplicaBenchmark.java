package dev.flotilla.catalog;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.RateLimiter;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Roster;
import dev.flotilla.fleet.Topology;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.sim.Topologies;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.rocks.RocksStore;
import dev.flotilla.wire.catalog.Checkpoint;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.feed.Stretch;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The CPU that a routing replica spends on each entry of the feed, on a real store: first while it
 * fills, and then under churn, with trimming and compaction. Its arguments are a folder, the number
 * of databases, and the number of entries of churn.
 */
public final class ReplicaBenchmark {
  private static final int SHARDS = 480;
  private static final int ACCOUNTS = 100;
  private static final int BATCH_ENTRIES = 240;

  /** Three times the target, which the trimmer can still follow. */
  private static final int CHURN_PER_SECOND = 36_000;

  private static final int SHORT_LIVED = 200_000;
  private static final int LOOKUPS = 100_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] lastInShard = new long[SHARDS];
  private final Queue<Entry> doomed = new ArrayDeque<>();
  private final NodeContext context;
  private final CatalogLog log;
  private long sequence;

  private ReplicaBenchmark(NodeContext context) {
    this.context = context;
    this.log = new CatalogLog(context, Space.ROUTING);
  }

  public static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "replica");
    MeterRegistry metrics = new SimpleMeterRegistry();
    NettyLoop loop = new NettyLoop(Throwable::printStackTrace);
    var settings =
        new RocksStore.Settings(folder.resolve("data"), "benchmark", true, folder, folder);
    RocksStore store = RocksStore.open(settings, loop, metrics, Throwable::printStackTrace);
    Topology topology = Topologies.of("a");
    new ReplicaBenchmark(
            new NodeContext(
                topology.node("a"),
                new Roster(topology, store),
                FleetLevel.inMemory(Release.THIS),
                Limits.DEFAULT,
                Limits.DEFAULT.newHeapPool(),
                loop,
                null,
                null,
                store,
                null,
                metrics,
                new MemoryGuard(new SimMemory())))
        .run(Long.parseLong(args[1]), Long.parseLong(args[2]));
    System.out.printf(
        "%,.0f MB of tables%n", metrics.get("flotilla.store.table.bytes").gauge().value() / 1e6);
    loop.close();
    store.close();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private void run(long databases, long churn) {
    measure("Filling", databases, () -> feed(databases, Integer.MAX_VALUE, this::create));
    context.loop().execute(new Trimmer(context.loop(), log)::start);
    for (int half = 0; half < 2; half++) {
      measure("Churn", churn / 2, () -> feed(churn / 2, CHURN_PER_SECOND, this::createOrDelete));
    }
    for (int pass = 0; pass < 2; pass++) {
      measure("Old names", LOOKUPS, () -> onLoop(() -> lookUp(0, databases)));
      measure("New names", LOOKUPS, () -> onLoop(() -> lookUp(sequence, Long.MAX_VALUE)));
    }
  }

  private void feed(long entries, int perSecond, Supplier<Entry.Builder> changes) {
    RateLimiter pace = RateLimiter.create(perSecond);
    for (long end = sequence + entries; sequence < end; ) {
      long published = sequence;
      Stretch.Builder stretch = Stretch.newBuilder();
      for (int i = 0; i < BATCH_ENTRIES; i++) {
        stretch.addEntries(number(sequence % 24_000 == 0 ? checkpoint() : changes.get()));
      }
      byte[] frame = stretch.build().toByteArray();
      pace.acquire(BATCH_ENTRIES);
      onLoop(() -> {
        Stretch received = Records.parse(Stretch.parser(), frame);
        context.store().sync();
        return log.accept(log.last(), received.getEntriesList(), published);
      });
    }
  }

  private Entry number(Entry.Builder change) {
    change.setSequence(++sequence).setEpoch(1).setClockMillis(sequence / 12);
    if (change.getShard() != 0) {
      change.setPreviousInShard(lastInShard[change.getShard() % SHARDS]);
      lastInShard[change.getShard() % SHARDS] = sequence;
    }
    return change.build();
  }

  private Entry.Builder checkpoint() {
    return Entry.newBuilder().setCheckpoint(Checkpoint.newBuilder().setDelivered(sequence));
  }

  private Entry.Builder create() {
    int shard = 1_000 + random.nextInt(SHARDS);
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    Database.Builder database =
        Database.newBuilder()
            .setRoute(Route.newBuilder().setId(id).setSequence(sequence + 1).setShard(shard))
            .setAccount(sequence % ACCOUNTS)
            .setName(nameOf(sequence))
            .setGroup(AccountMap.DEFAULT_GROUP)
            .setLedgerShard(1)
            .setCreatedAtMillis(1_800_000_000_000L + sequence / 12);
    return Entry.newBuilder().setShard(shard).setDatabaseCreated(database);
  }

  private Entry.Builder createOrDelete() {
    if (doomed.size() < SHORT_LIVED) {
      Entry.Builder create = create().setSequence(sequence + 1);
      doomed.add(create.build());
      return create;
    }
    Entry create = doomed.remove();
    return Entry.newBuilder()
        .setShard(create.getShard())
        .addReplaces(create.getSequence())
        .setDatabaseDeleted(create.getDatabaseCreated());
  }

  private int lookUp(long from, long until) {
    int found = 0;
    for (int i = 0; i < LOOKUPS; i++) {
      long number = random.nextLong(from, until);
      found += log.map().database(number % ACCOUNTS, nameOf(number)) == null ? 0 : 1;
    }
    return found;
  }

  /** Names come in no order, as generated ones do. */
  private static String nameOf(long number) {
    return "app-" + Long.toHexString(number * 0x9e3779b97f4a7c15L >>> 8);
  }

  private <T> T onLoop(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, context.loop()).join();
  }

  /** This thread only makes the entries, so its time is left out. */
  private void measure(String title, long count, Runnable work) {
    long startNanos = System.nanoTime();
    long loopNanos = onLoop(ReplicaBenchmark::threadNanos);
    long allNanos = processNanos() - threadNanos();
    work.run();
    System.out.printf(
        "%-9s %,11d in %4.0f s: %5.1f us each, of which %4.1f on the loop%n",
        title,
        count,
        (System.nanoTime() - startNanos) / 1e9,
        (processNanos() - threadNanos() - allNanos) / 1e3 / count,
        (onLoop(ReplicaBenchmark::threadNanos) - loopNanos) / 1e3 / count);
  }

  private static long threadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
