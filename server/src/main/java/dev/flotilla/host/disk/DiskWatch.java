package dev.flotilla.host.disk;

import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.collect.Comparators;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.object.port.ShardPort.LargeCommit;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Caches;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.placer.DiskReport;
import dev.flotilla.wire.placer.DiskReport.Pressure;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How close this host's disk is to full, and the disks of the hosts that share a shard with it.
 * Replicas hold the same bytes, so a leader has to stop for the fullest of them.
 *
 * <p>{@link DiskUse} has the thresholds. A host speaks only while it is short of room, so silence
 * means that all is well.
 */
public final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

  /** A fast writer must not get through the reserve between two ticks. */
  private static final long BYTES_BETWEEN_LOOKS = 8 << 20;

  /** The reserve has room for this much of one commit, but may have none for the rest. */
  private static final long UNCHECKED_BYTES = 16 << 20;

  /** A report is repeated at each tick, and counts for a few. */
  private static final Duration REPORT_LIFE = Duration.ofSeconds(4);

  /** A disk that has been enlarged falls silent, so its old size has to be forgotten. */
  private static final Duration CAPACITY_LIFE = Duration.ofHours(1);

  private static final int REMEMBERED_DISKS = 1_000;

  /** What one data shard has on this disk, and the hosts that hold the same. */
  public record Share(List<String> members, long historyBytes) {
    public static Share of(Replica replica, ShardState state) {
      return new Share(replica.members(), state.summary().getHistoryBytes());
    }
  }

  private record Report(Pressure pressure, long freeBytes, long atNanos) {}

  private record Claim(List<String> hosts, long bytes) {}

  private final NodeContext context;
  private final Supplier<List<Share>> shards;

  /** By host, this one included. Any thread reads it. */
  private final Map<String, Report> pressed = new ConcurrentHashMap<>();

  /** By sender, the room that this host's large commits need while they are on their way. */
  private final Map<Object, Claim> claims = new HashMap<>();

  /** By host, the size of its disk as it last reported it. That outlasts its lack of room. */
  private final Map<String, Long> capacities;

  private Pressure own = Pressure.NONE;
  private long capacityBytes;
  private long historyBytes;

  /** Of each shard, the smallest first. */
  private long[] histories = {};

  private long bytesSinceLook;

  public DiskWatch(NodeContext context, Supplier<List<Share>> shards) {
    this.context = context;
    this.shards = shards;
    Cache<String, Long> remembered =
        Caches.bounded(REMEMBERED_DISKS)
            .expireAfterWrite(CAPACITY_LIFE)
            .ticker(context.loop()::nanoTime)
            .build();
    this.capacities = remembered.asMap();
  }

  public void start() {
    context.network().listen(FleetCalls.DISK, this::note);
    context.metrics().gauge("flotilla.disk.pressure", this, it -> it.own.getNumber());
    context.metrics().gauge("flotilla.history.bytes", this, it -> it.historyBytes);
    look();
  }

  /** Call it about once a second. */
  public void tick() {
    long now = context.loop().nanoTime();
    List<Share> held = shards.get();
    histories = held.stream().mapToLong(Share::historyBytes).sorted().toArray();
    historyBytes = held.stream().mapToLong(Share::historyBytes).sum();
    look();
    if (isShort()) {
      context.store().reclaim();
    }
    pressed.values().removeIf(report -> now - report.atNanos() > REPORT_LIFE.toNanos());
  }

  public void onApplied(int bytes) {
    bytesSinceLook += bytes;
    if (bytesSinceLook >= BYTES_BETWEEN_LOOKS) {
      look();
    }
  }

  public boolean isShort() {
    return own != Pressure.NONE;
  }

  /** What the disk can take before it is short of room. */
  public long spareBytes() {
    return Math.max(0, context.store().room().spareBytes(DiskUse.OPTIONAL));
  }

  /** The highest among some hosts. For any thread. */
  public Pressure among(List<String> hosts) {
    Pressure highest = Pressure.NONE;
    if (!pressed.isEmpty()) {
      for (String host : hosts) {
        Report report = pressed.get(host);
        highest = report == null ? highest : Comparators.max(highest, report.pressure());
      }
    }
    return highest;
  }

  /** Whether one of these hosts has no room for growth. For any thread. */
  public boolean isInReserve(List<String> hosts) {
    return among(hosts).compareTo(Pressure.IN_RESERVE) >= 0;
  }

  /**
   * See {@link dev.flotilla.object.port.ShardPort#claimDisk}. Once a disk has no room for growth,
   * commits that are none, such as deletes, may together take as much as they will leave free.
   */
  public boolean claim(Object sender, List<String> hosts, LargeCommit commit) {
    long unsentBytes = commit.bytes() - commit.sentBytes();
    claims.put(sender, new Claim(hosts, commit.bytes() + unsentBytes));
    if (!isInReserve(hosts)) {
      return true;
    }
    boolean isCovered = true;
    boolean isAlone = true;
    for (String host : hosts) {
      Report report = pressed.get(host);
      if (report != null) {
        List<Claim> all = claims.values().stream().filter(it -> it.hosts().contains(host)).toList();
        isCovered &= all.stream().mapToLong(Claim::bytes).sum() <= report.freeBytes();
        isAlone &= all.size() == 1;
      }
    }
    boolean fits =
        commit.sentBytes() <= UNCHECKED_BYTES ? isAlone || isCovered : isCovered && !commit.grows();
    if (!fits) {
      release(sender);
    }
    return fits;
  }

  public void release(Object sender) {
    claims.remove(sender);
  }

  /**
   * The history that a shard may keep. All shards share a quarter of the smallest disk, or a
   * sixteenth once a replica is short of room. Those that want much share equally what the others
   * leave.
   */
  public long historyAllowance(Share shard) {
    long smallest = capacityBytes;
    for (String member : shard.members()) {
      smallest = Math.min(smallest, capacities.getOrDefault(member, smallest));
    }
    long budget = smallest / (among(shard.members()) == Pressure.NONE ? 4 : 16);
    long others = historyBytes - shard.historyBytes();
    return Math.max(fairPart(budget), budget - Math.max(0, others));
  }

  private long fairPart(long budget) {
    int small = 0;
    while (small < histories.length - 1 && histories[small] < budget / (histories.length - small)) {
      budget -= histories[small++];
    }
    return budget / Math.max(1, histories.length - small);
  }

  public void describe(NodeStatus.Builder status) {
    String effect =
        switch (own) {
          case NONE, UNRECOGNIZED -> "";
          case SHORT -> "keep less history, and slow their fastest writers";
          case IN_RESERVE -> "refuse growth";
          case CRITICAL -> "refuse every write but deletes";
        };
    if (!effect.isEmpty()) {
      status.addStuck(
          "the disk has only %s MiB free, so its shards %s"
              .formatted(context.store().room().freeBytes() >> 20, effect));
    }
  }

  private void look() {
    bytesSinceLook = 0;
    Store.Room room = context.store().room();
    capacityBytes = room.capacityBytes();
    // It takes a little more room to ease than it took to press, so that it does not flap.
    Pressure eased = Comparators.min(own, pressureOf(room, room.reserveBytes() / 16));
    Pressure now = Comparators.max(eased, pressureOf(room, 0));
    if (now != own) {
      LOG.warn("The disk has {} MiB free, and its pressure is {}", room.freeBytes() >> 20, now);
    }
    if (now != own || isShort()) {
      own = now;
      announce(
          DiskReport.newBuilder()
              .setPressure(own)
              .setFreeBytes(room.freeBytes())
              .setCapacityBytes(capacityBytes)
              .build());
    }
  }

  /** The pressure that there would be with {@code takenBytes} less free. */
  private static Pressure pressureOf(Store.Room room, long takenBytes) {
    if (room.spareBytes(DiskUse.ORDINARY) < takenBytes) {
      return Pressure.CRITICAL;
    }
    if (room.spareBytes(DiskUse.GROWTH) < takenBytes) {
      return Pressure.IN_RESERVE;
    }
    return room.spareBytes(DiskUse.OPTIONAL) < takenBytes ? Pressure.SHORT : Pressure.NONE;
  }

  private void announce(DiskReport report) {
    note(context.name(), report);
    shards.get().stream()
        .flatMap(shard -> shard.members().stream())
        .filter(member -> !member.equals(context.name()))
        .distinct()
        .forEach(member -> context.network().send(member, FleetCalls.DISK, report));
  }

  private void note(String host, DiskReport report) {
    if (report.getCapacityBytes() > 0) {
      capacities.put(host, report.getCapacityBytes());
    }
    if (report.getPressure() == Pressure.NONE) {
      pressed.remove(host);
    } else {
      pressed.put(
          host, new Report(report.getPressure(), report.getFreeBytes(), context.loop().nanoTime()));
    }
  }
}
