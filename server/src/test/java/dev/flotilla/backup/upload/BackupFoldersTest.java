package dev.flotilla.backup.upload;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.flotilla.backup.blob.MountPoint;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.SimThreads;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.wire.status.NodeStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fleet's folder on a shared disk is made once, whichever nodes lose their own disks. */
class BackupFoldersTest {
  private final World world = new World(1, Topologies.fleet(3, 1, 1));
  private final List<Machine> hosts = with(Role.HOST);
  private final Machine control = with(Role.CONTROL).getFirst();
  private final List<SimThreads> processes = new ArrayList<>();

  @TempDir private Path disk;
  @TempDir private Path notes;

  @AfterEach
  void close() {
    processes.forEach(SimThreads::close);
  }

  @Test
  void aControlNodeWithAnEmptyDiskTakesNoMountPointForANewPlace() throws IOException {
    world.boot(this::start);
    assertThat(isMade()).isTrue();
    world.machines().forEach(Machine::crash);
    MoreFiles.deleteDirectoryContents(disk);
    Files.delete(notes.resolve(control.name()));
    Files.delete(notes.resolve(hosts.getFirst().name()));

    control.restart();
    assertThat(isMade()).as("with no host").isFalse();
    hosts.getFirst().restart();
    assertThat(isMade()).as("with only an empty host").isFalse();
    hosts.forEach(Machine::restart);
    assertThat(isMade()).as("with all hosts").isFalse();
  }

  @Test
  void oneHostThatIsAwayDoesNotHoldANewPlaceUp() {
    world.boot(this::start);
    hosts.getFirst().crash();

    assertThat(isMade()).isTrue();
  }

  private boolean isMade() {
    world.runFor(Duration.ofSeconds(10));
    return Files.exists(disk.resolve("fleet"));
  }

  private void start(NodeContext context) {
    SimThreads threads = new SimThreads(context);
    processes.add(threads);
    MountPoint place = new MountPoint(disk.resolve("fleet"), notes.resolve(context.name()));
    BackupFolders folders = new BackupFolders(context, threads, List.of(place));
    folders.start();
    context
        .network()
        .serve(
            NodeCalls.STATUS,
            (_, _) -> {
              NodeStatus.Builder status = NodeStatus.newBuilder();
              folders.describe(status);
              return completedFuture(status.build());
            });
  }

  private List<Machine> with(Role role) {
    return world.machines().stream().filter(it -> it.node().has(role)).toList();
  }
}
