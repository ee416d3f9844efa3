package dev.flotilla.raft;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import com.sun.management.ThreadMXBean;
import dev.flotilla.fleet.Limits;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Roster;
import dev.flotilla.fleet.Topology;
import dev.flotilla.limits.guard.MemoryGuard;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.raft.driver.StateMachine;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.sim.SimMemory;
import dev.flotilla.sim.Topologies;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.rocks.RocksStore;
import dev.flotilla.transport.Identity;
import dev.flotilla.transport.NettyNetwork;
import dev.flotilla.wire.catalog.Founder;
import dev.flotilla.wire.shard.Found;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * What a small write costs in Raft, the log and the store, on three nodes in one process with real
 * sockets and disks. Writes arrive at random, and each puts one record of 150 bytes. The cost of
 * waking a loop for an arrival is measured alone, and left out.
 *
 * <p>Arguments: a folder, the first of three ports, the seconds of a round, and writes a second.
 */
final class ReplicationBenchmark {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int SHARDS = 12;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private record Led(NodeContext context, Replica replica) {}

  private record Cost(double cpuMicros, double allocatedBytes, double syncs) {}

  private final SimpleMeterRegistry metrics = new SimpleMeterRegistry();
  private final Map<Integer, Led> leaders = new ConcurrentHashMap<>();
  private final Recorder waits = new Recorder(2);
  private final Random random = new Random(1);

  public static void main(String[] args) throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "replication");
    Path marks = Files.createTempDirectory(Path.of("/dev/shm"), "replication");
    ReplicationBenchmark benchmark = new ReplicationBenchmark();
    benchmark.start(folder, marks, Integer.parseInt(args[1]));
    int seconds = Integer.parseInt(args[2]);
    benchmark.run(15, 30_000, true);
    for (int i = 3; i < args.length; i++) {
      benchmark.report(seconds, Integer.parseInt(args[i]));
    }
    MoreFiles.deleteRecursively(marks, RecursiveDeleteOption.ALLOW_INSECURE);
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    Runtime.getRuntime().halt(0);
  }

  private void start(Path folder, Path marks, int port) throws InterruptedException {
    List<NodeContext> nodes = NODES.stream().map(it -> open(it, folder, marks, port)).toList();
    Found.Builder founders = Found.newBuilder();
    for (NodeContext node : nodes) {
      founders.addFounders(
          Founder.newBuilder().setNode(node.name()).setIncarnation(node.store().incarnation()));
    }
    for (NodeContext node : nodes) {
      node.loop()
          .execute(() -> {
            Replicas replicas = new Replicas(node, it -> new Pages(node, it), Tuning.DEFAULT);
            replicas.start();
            ((NettyNetwork) node.network()).bind(address(node.name(), port));
            for (int shard = 0; shard < SHARDS; shard++) {
              replicas.found(
                  founders
                      .clone()
                      .setShard(shard)
                      .setPreferredLeader(NODES.get(shard % 3))
                      .build());
            }
          });
    }
    while (leaders.size() < SHARDS) {
      Thread.sleep(100);
    }
  }

  private NodeContext open(String name, Path folder, Path marks, int port) {
    NettyLoop loop = new NettyLoop(Throwable::printStackTrace);
    var settings = new RocksStore.Settings(folder.resolve(name), name, true, marks, marks);
    RocksStore store = RocksStore.open(settings, loop, metrics, Throwable::printStackTrace);
    FleetLevel level = FleetLevel.inMemory(Release.THIS);
    var network =
        new NettyNetwork(
            loop,
            new Identity(name, "secret", null),
            level,
            8 << 20,
            Limits.DEFAULT.newHeapPool(),
            metrics);
    loop.execute(() -> NODES.forEach(peer -> network.admit(peer, address(peer, port))));
    Topology topology = Topologies.of(NODES.toArray(String[]::new));
    return new NodeContext(
        topology.node(name),
        new Roster(topology, store),
        level,
        Limits.DEFAULT,
        Limits.DEFAULT.newHeapPool(),
        loop,
        new Random(),
        network,
        store,
        Executors.newSingleThreadExecutor(),
        metrics,
        new MemoryGuard(new SimMemory()));
  }

  private static InetSocketAddress address(String name, int port) {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), port + NODES.indexOf(name));
  }

  private void report(int seconds, int rate) {
    run(2, rate, true);
    waits.reset();
    Cost cost = run(seconds, rate, true);
    Histogram micros = waits.getIntervalHistogram();
    Cost arrivals = run(3, rate, false);
    System.out.printf(
        "%,d a second: %.1f us of CPU (and %.1f to arrive), %,.0f bytes, %.2f syncs;"
            + " p50 %,d us, p99 %,d us; %,d confirmed%n",
        rate,
        cost.cpuMicros - arrivals.cpuMicros,
        arrivals.cpuMicros,
        cost.allocatedBytes - arrivals.allocatedBytes,
        cost.syncs,
        micros.getValueAtPercentile(50),
        micros.getValueAtPercentile(99),
        micros.getTotalCount());
  }

  private Cost run(int seconds, int rate, boolean writes) {
    Cost before = spent();
    int count = seconds * rate;
    long due = System.nanoTime();
    for (int i = 0; i < count; i++) {
      due += (long) (random.nextExponential() * 1e9 / rate);
      LockSupport.parkNanos(due - System.nanoTime());
      Led led = leaders.get(random.nextInt(SHARDS));
      byte[] bytes = new byte[150];
      random.nextBytes(bytes);
      ByteString command = ByteString.copyFrom(bytes);
      led.context.loop().execute(writes ? () -> write(led.replica, command) : () -> {});
    }
    Cost after = spent();
    return new Cost(
        (after.cpuMicros - before.cpuMicros) / count,
        (after.allocatedBytes - before.allocatedBytes) / count,
        (after.syncs - before.syncs) / count);
  }

  private void write(Replica replica, ByteString command) {
    long start = System.nanoTime();
    replica.propose(command).thenRun(() -> waits.recordValue((System.nanoTime() - start) / 1_000));
  }

  /** By all threads but this one. */
  private Cost spent() {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new Cost(
        (system.getProcessCpuTime() - THREADS.getCurrentThreadCpuTime()) / 1e3,
        (double) THREADS.getTotalThreadAllocatedBytes() - THREADS.getCurrentThreadAllocatedBytes(),
        (double) metrics.timer("flotilla.store.sync").count());
  }

  /** Keeps each command as a new record of one of a thousand databases. */
  private final class Pages implements StateMachine {
    private final Led self;

    Pages(NodeContext context, Replica replica) {
      this.self = new Led(context, replica);
    }

    @Override
    public void apply(long index, ByteString command, Batch batch) {
      Key key = new Key().int32(self.replica.shard()).tag('p').int64(index * 7919 % 1_000);
      batch.put(Space.STATE, key.int64(-index).bytes(), command.toByteArray());
    }

    @Override
    public void onLeading() {
      leaders.put(self.replica.shard(), self);
    }

    @Override
    public void onDeposed() {}

    @Override
    public void close() {}
  }
}
