package dev.flotilla.node.rehearsal;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a host that has just started rehearses, and keeps shards and clients from it
 * meanwhile. It does so only in a busy fleet, and only while it leads nothing, so a fleet that
 * needs the host does not wait. It belongs to the loop. See journal/rehearsal.md.
 */
public final class Curtain {
  public interface Rehearser {
    /**
     * Rehearses until it is done or {@code end} is. The result completes once it has cleared up.
     */
    CompletableFuture<Void> start(CompletableFuture<Void> end);
  }

  private enum Phase {
    ASKING,
    REHEARSING,
    /**
     * The host has its clients, but the next node to stop would give it too many shards at once.
     */
    TAKING_SHARDS,
    OPEN
  }

  private static final Logger LOG = LoggerFactory.getLogger(Curtain.class);

  /** A cold host serves fewer queries a second than this with no long wait. */
  private static final int BUSY_EDGE_PER_SECOND = 1_000;

  private static final int EDGES_ASKED = 4;
  private static final Duration ASKING_TIME = Duration.ofSeconds(2);

  /**
   * About how long queries would wait for a cold host. It reports that as its strain, so a leader
   * whose own queries wait longer gives a shard back as soon as ever, and any other is slow to.
   */
  private static final Duration COLD_STRAIN = Duration.ofMillis(250);

  /** After a restart of everything, a cold leader gives a shard back within this time. */
  private static final Duration LAST_CALL = Duration.ofMillis(700);

  /** Shards come back in half of this. One that does not must not hold an upgrade up. */
  private static final Duration TAKING_TIME = Duration.ofSeconds(30);

  private static final Duration WATCH = Duration.ofMillis(100);

  /** The private stores take a quarter of this at most, with their reserves. */
  private static final long DISK_BYTES = 2L << 30;

  private final NodeContext context;
  private final BooleanSupplier isCatchingUp;
  private final BooleanSupplier leads;
  private final BooleanSupplier awaitsShards;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private Phase phase = Phase.OPEN;

  public Curtain(
      NodeContext context,
      BooleanSupplier isCatchingUp,
      BooleanSupplier leads,
      BooleanSupplier awaitsShards) {
    this.context = context;
    this.isCatchingUp = isCatchingUp;
    this.leads = leads;
    this.awaitsShards = awaitsShards;
  }

  public void lower(Rehearser rehearser) {
    phase = Phase.ASKING;
    watch();
    List<String> edges =
        context.topology().nearest(Role.EDGE, context.self()).stream()
            .map(Topology.Node::name)
            .filter(name -> !name.equals(context.name()))
            .limit(EDGES_ASKED)
            .toList();
    Empty question = Empty.getDefaultInstance();
    Futures.gather(edges, it -> context.network().call(it, NodeCalls.STATUS, question, ASKING_TIME))
        .thenAccept(answers -> {
          if (phase == Phase.ASKING && areBusy(answers.values()) && hasRoom()) {
            phase = Phase.REHEARSING;
            startOnceCaughtUp(rehearser);
          } else {
            raise();
          }
        });
  }

  public boolean isDown() {
    return phase == Phase.ASKING || phase == Phase.REHEARSING;
  }

  public long strainNanos() {
    return phase == Phase.REHEARSING ? COLD_STRAIN.toNanos() : 0;
  }

  public void describe(NodeStatus.Builder status) {
    if (phase == Phase.REHEARSING || phase == Phase.TAKING_SHARDS) {
      status.addStuck(NodeCalls.REHEARSING);
    }
  }

  private static boolean areBusy(Collection<NodeStatus> edges) {
    double perSecond =
        edges.stream()
            .flatMap(edge -> edge.getLoad().getQueriesByWaitList().stream())
            .mapToDouble(Float::doubleValue)
            .sum();
    return perSecond > (double) BUSY_EDGE_PER_SECOND * edges.size();
  }

  private boolean hasRoom() {
    var room = context.store().room();
    return DiskUse.OPTIONAL.spareBytes(room.freeBytes(), room.reserveBytes()) > DISK_BYTES;
  }

  private void startOnceCaughtUp(Rehearser rehearser) {
    boolean isCaughtUp = !isCatchingUp.getAsBoolean();
    Runnable next = isCaughtUp ? () -> start(rehearser) : () -> startOnceCaughtUp(rehearser);
    context.loop().schedule(isCaughtUp ? LAST_CALL : WATCH, next);
  }

  private void start(Rehearser rehearser) {
    if (isDown()) {
      LOG.info("The fleet is busy, so this node rehearses before it takes shards and clients");
      var _ = rehearser.start(end).whenCompleteAsync((_, _) -> raise(), context.loop());
    }
  }

  private void watch() {
    if (leads.getAsBoolean()) {
      raise();
    } else if (isDown()) {
      context.loop().schedule(WATCH, this::watch);
    }
  }

  private void raise() {
    if (phase == Phase.REHEARSING) {
      phase = Phase.TAKING_SHARDS;
      Futures.poll(context.loop(), WATCH, TAKING_TIME, () -> !awaitsShards.getAsBoolean())
          .thenRun(() -> phase = Phase.OPEN);
    } else if (phase == Phase.ASKING) {
      phase = Phase.OPEN;
    }
    end.complete(null);
  }
}
