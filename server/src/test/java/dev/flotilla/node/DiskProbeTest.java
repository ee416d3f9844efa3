package dev.flotilla.node;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.status.NodeStatus;
import org.junit.jupiter.api.Test;

class DiskProbeTest {
  @Test
  void aDiskThatSyncsButHangsOnAReadCountsAsHung() {
    World world = new World(1, Topologies.of("a"));
    world.boot(_ -> {});
    DiskProbe probe = new DiskProbe(world.context("a"));
    probe.start();

    world.machine("a").disk().hasHungRead = true;
    world.runFor(ofSeconds(5));
    assertThat(probe.isHung()).isFalse();
    world.runFor(ofSeconds(5));
    assertThat(probe.isHung()).isTrue();
    NodeStatus.Builder status = NodeStatus.newBuilder();
    probe.describe(status);
    assertThat(status.getStuckList()).singleElement().asString().contains("not finished a read");

    world.machine("a").disk().hasHungRead = false;
    world.runFor(ofSeconds(2));
    assertThat(probe.isHung()).isFalse();
  }
}
