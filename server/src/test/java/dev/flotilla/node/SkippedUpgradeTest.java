package dev.flotilla.node;

import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.flotilla.fleet.Limits;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import dev.flotilla.runtime.netty.NettyLoop;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.transport.Identity;
import dev.flotilla.transport.NettyNetwork;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SkippedUpgradeTest {
  private static final int OLDEST = Release.THIS.oldestLevel();
  private static final Release PREVIOUS = new Release("previous", OLDEST - 1, OLDEST);
  private static final String SECRET = "s".repeat(32);
  private static final String FLEET =
      """
      {"format": 1, "id": "test",
       "secrets": {"admin_token": "%1$s", "node": "%1$s", "tokens": ["%1$s"]},
       "nodes": [
         {"name": "a", "site": "ams", "region": "eu", "roles": ["edge", "routing", "host"],
          "port": 1, "metrics_port": 2, "http_port": 3},
         {"name": "b", "site": "hub", "region": "us", "roles": ["control"],
          "port": %2$s, "metrics_port": 4}]}
      """;

  private final NettyLoop peersLoop = new NettyLoop(Throwable::printStackTrace);
  private final FleetLevel peersLevel = FleetLevel.inMemory(PREVIOUS);

  @TempDir private Path folder;

  @AfterEach
  void stopPeer() {
    peersLoop.close();
  }

  @Test
  void aPeerThatWasNeverFinalizedIsNamedAndKeepsItsLevel() throws IOException {
    FleetFile fleet = startPeer();

    assertThatIOException()
        .isThrownBy(() -> check(fleet))
        .withMessageContainingAll("b is at level " + (OLDEST - 1), "finalize", "unchanged");
    assertThat(peersLevel.get()).isEqualTo(OLDEST - 1);
  }

  @Test
  void aFleetThatWasFinalizedWithoutThisNodeIsNoObstacle() throws IOException {
    peersLevel.raise(OLDEST);
    FleetFile fleet = startPeer();

    assertThatNoException().isThrownBy(() -> check(fleet));
  }

  @Test
  void aStoppedFleetIsNoObstacle() throws IOException {
    FleetFile fleet = startPeer();
    stopPeer();

    assertThatNoException().isThrownBy(() -> check(fleet));
  }

  private static void check(FleetFile fleet) throws IOException {
    SkippedUpgrade.check(new Identity("a", SECRET, null), fleet);
  }

  private FleetFile startPeer() throws IOException {
    Identity identity = new Identity("b", SECRET, null);
    var network =
        new NettyNetwork(
            peersLoop,
            identity,
            peersLevel,
            1 << 20,
            Limits.DEFAULT.newHeapPool(),
            new SimpleMeterRegistry());
    var bound =
        supplyAsync(
            () -> {
              network.admit("a", new InetSocketAddress("127.0.0.1", 1));
              return network.bind(new InetSocketAddress("127.0.0.1", 0));
            },
            peersLoop);
    var address = (InetSocketAddress) bound.join().syncUninterruptibly().channel().localAddress();
    Path file = folder.resolve(FleetFile.NAME);
    PrivateFiles.write(
        file, FLEET.formatted(SECRET, address.getPort()).getBytes(StandardCharsets.UTF_8));
    return FleetFile.read(file);
  }
}
