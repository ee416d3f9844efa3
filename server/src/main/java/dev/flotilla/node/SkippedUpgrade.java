package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.Limits;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.protocol.NodePoll;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.transport.Identity;
import dev.flotilla.transport.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node from raising an old folder's level while its fleet still serves at the old one. The
 * node could not join that fleet, and its folder could no longer go back to the fleet's release.
 */
final class SkippedUpgrade {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int MAX_STATUS_BYTES = 32 << 20;

  private SkippedUpgrade() {}

  /** Dials the nodes of the fleet file, and throws if this release cannot run beside one. */
  static void check(Identity identity, FleetFile fleet) throws IOException {
    try (NettyLoop loop = new NettyLoop("level-check", Halt::because)) {
      FleetLevel level = FleetLevel.inMemory(Release.THIS);
      var network =
          new NettyNetwork(
              loop,
              identity,
              level,
              MAX_STATUS_BYTES,
              Limits.DEFAULT.newHeapPool(),
              new SimpleMeterRegistry());
      List<NodeEntry> peers =
          fleet.nodes().stream().filter(it -> !it.name().equals(identity.name())).toList();
      Optional<String> refusal =
          supplyAsync(() -> firstRefusal(network, peers), loop).thenCompose(it -> it).join();
      if (refusal.isPresent()) {
        throw new IOException(refusal.get() + "; this node's folder is unchanged");
      }
    }
  }

  private static CompletableFuture<Optional<String>> firstRefusal(
      NettyNetwork network, List<NodeEntry> peers) {
    peers.forEach(
        it -> network.admit(it.name(), InetSocketAddress.createUnresolved(it.host(), it.port())));
    List<String> names = peers.stream().map(NodeEntry::name).toList();
    return new NodePoll(network)
        .ask(names, NodeCalls.STATUS, Empty.getDefaultInstance(), TIMEOUT)
        .thenApply(_ -> network.levelRefusals().values().stream().findFirst());
  }
}
