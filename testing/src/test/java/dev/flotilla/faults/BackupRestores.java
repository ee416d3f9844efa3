package dev.flotilla.faults;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.FleetFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;

/** Loses every shard of a fleet, and then the fleet, and brings each back as an operator would. */
record BackupRestores(Path run, BackupAudit audit) {
  private static final ObjectMapper JSON = new ObjectMapper();

  void loseAndRestoreShards(Fleet fleet) throws IOException, InterruptedException {
    List<Machine> hosts = fleet.machines(each -> each.entry().has(Role.HOST));
    for (Machine host : hosts) {
      host.kill();
      host.disk().wipe();
    }
    Fleet.start(hosts);
    restoreShards(fleet, run, "the restored shards");
    Instant now = Instant.now();
    fleet.await(
        "backed itself up again",
        status ->
            status.hasNonNull("backed_up_as_of")
                && Instant.parse(status.path("backed_up_as_of").asText()).isAfter(now));
  }

  /** The lost fleet must have stopped. */
  void restoreFleet(Layout layout, int port) throws IOException, InterruptedException {
    Path home = Files.createDirectory(run.resolve("restored"));
    for (String shared : List.of("program", "node-jvm.options", "faults.so")) {
      Files.createSymbolicLink(home.resolve(shared), run.resolve(shared));
    }
    try (Fleet fleet =
        new Fleet(
            layout, port, /* lossPercent= */ 0, home, (plain, url) -> prepare(plain, url, home))) {
      Runtime.getRuntime().addShutdownHook(new Thread(fleet::close));
      Fleet.start(fleet.machines());
      restoreShards(fleet, home, "the restored fleet");
    }
  }

  private FleetFile prepare(FleetFile plain, String catalogUrl, Path home)
      throws IOException, InterruptedException {
    Path topology = home.resolve("topology.json");
    plain.with("catalog_url", catalogUrl).write(topology);
    ObjectNode settings = (ObjectNode) JSON.readTree(topology.toFile());
    JSON.writeValue(topology.toFile(), settings.remove(List.of("format", "id", "secrets")));
    Path prepared = home.resolve("prepared");
    audit.flotilla(prepared, "fleet", "restore", topology, "--from", run);
    return FleetFile.read(prepared.resolve(FleetFile.NAME));
  }

  private void restoreShards(Fleet fleet, Path dir, String title)
      throws IOException, InterruptedException {
    fleet.awaitStatus("found a sequencer", status -> status.hasNonNull("sequencer"));
    audit.flotilla(dir, "shard", "restore", "--accept-data-loss");
    fleet.awaitCaughtUp();
    audit.checkServed(dir, title);
  }
}
