package dev.flotilla.cli.fleet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.control.placement.Nodes;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Takes a running fleet and its folder from one fleet file to the next, with a call a node. */
record FleetChange(ManagementClient admin, FleetFolder folder, FleetFile earlier, FleetFile fleet) {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration DRAIN_PATIENCE = Duration.ofMinutes(2);

  static void checkSameTls(FleetFile earlier, FleetFile fleet) {
    checkArgument(
        fleet.nodesUseTls() == earlier.nodesUseTls(),
        "the running nodes could not talk to the new ones; set node_tls to %s",
        earlier.nodesUseTls());
  }

  /** Each step can be repeated. Gives the answers for the nodes that it changed. */
  List<JsonNode> apply() throws IOException, InterruptedException {
    UnfinishedApply unfinished = folder.unfinishedApply();
    Map<String, State> running = running();
    Set<String> hadFolders = earlier.nodes().stream().map(NodeEntry::name).collect(toSet());
    Set<String> gone = new TreeSet<>(running.keySet());
    gone.addAll(hadFolders);
    fleet.nodes().forEach(node -> gone.remove(node.name()));
    // An attempt that broke off added these. Nobody was told to start them.
    ObjectNode newcomers = unfinished.newcomers().remove(hadFolders);
    List<String> abandoned = gone.stream().filter(newcomers::has).toList();
    abandoned.forEach(gone::remove);
    // After such an attempt, the folder does not say which addresses the fleet has.
    Set<NodeEntry> known = unfinished.exists() ? Set.of() : Set.copyOf(earlier.nodes());
    // Drains come last, since they may need the newcomers. A drained node may be forgotten already.
    List<NodeEntry> differing =
        fleet.nodes().stream()
            .filter(node -> !known.contains(node) || !hasState(node, running))
            .filter(node ->
                !node.drains()
                    || running.containsKey(node.name())
                    || !hadFolders.contains(node.name()))
            .sorted(comparing(NodeEntry::drains))
            .toList();
    // The edge's list of nodes may be old, so only the folder can vouch for a drain.
    for (NodeEntry node : fleet.nodes()) {
      checkState(
          differing.contains(node) || earlier.nodes().contains(node),
          "this edge has not heard of %s; try another with --url, or leave the node out of the file"
              + " if the fleet has forgotten it",
          node.name());
    }
    rehearse(running, gone, differing);

    differing.stream()
        .filter(node -> !running.containsKey(node.name()))
        .forEach(node -> newcomers.set(node.name(), body(node)));
    unfinished.begin(newcomers);
    List<JsonNode> changed = new ArrayList<>();
    try {
      gone.forEach(name -> changed.add(admin.at("nodes", name).delete()));
      differing.stream().filter(node -> !node.drains()).forEach(node -> changed.add(put(node)));
      for (String name : abandoned) {
        changed.add(takeBack(name, newcomers.withObjectProperty(name)));
      }
      differing.stream().filter(NodeEntry::drains).forEach(node -> changed.add(put(node)));
      folder.replace(fleet);
    } catch (IOException | RuntimeException e) {
      if (!changed.isEmpty()) {
        System.err.printf(
            "Already changed: %s. Apply this file again, or the earlier one.%n",
            String.join(", ", changed.stream().map(it -> it.path("name").asText()).toList()));
      }
      throw e;
    }
    unfinished.finish();
    return changed;
  }

  private Map<String, State> running() {
    Map<String, State> running = new TreeMap<>();
    for (JsonNode node : admin.at("status").get().path("nodes")) {
      running.put(
          node.path("name").asText(),
          State.valueOf(Ascii.toUpperCase(node.path("state").asText())));
    }
    return running;
  }

  private JsonNode put(NodeEntry node) {
    return admin.at("nodes", node.name()).put(body(node));
  }

  /** By a drain, which is short for a node that has never run, and safe for any. */
  private JsonNode takeBack(String name, ObjectNode sent) throws InterruptedException {
    ManagementClient node = admin.at("nodes", name);
    var _ = node.put(sent.put("revision", fleet.revision()).put("drain", true));
    Stopwatch waited = Stopwatch.createStarted();
    while (!State.DRAINED.equals(running().get(name))) {
      checkState(
          waited.elapsed().compareTo(DRAIN_PATIENCE) < 0,
          "%s is still draining; apply this file again once the status says that it is drained",
          name);
      Thread.sleep(POLL);
    }
    return node.delete();
  }

  private static boolean hasState(NodeEntry node, Map<String, State> running) {
    return running.containsKey(node.name())
        && Objects.equals(running.get(node.name()), State.ACTIVE) != node.drains();
  }

  /** Refuses, before the first change, what the fleet would refuse halfway. */
  private void rehearse(Map<String, State> running, Set<String> gone, List<NodeEntry> differing) {
    Map<String, NodeRecord> records = new HashMap<>();
    Topology wanted = fleet.topology();
    for (Topology file : List.of(wanted, earlier.topology())) {
      for (NodeRecord node : file.records()) {
        State state = running.getOrDefault(node.getName(), State.REMOVED);
        records.put(node.getName(), node.toBuilder().setState(state).build());
      }
    }
    for (String name : gone) {
      State state = running.getOrDefault(name, State.REMOVED);
      refuse(
          Nodes.objectionToRemoval(NodeRecord.newBuilder().setName(name).setState(state).build()));
    }
    for (NodeEntry node : differing) {
      NodeRecord next =
          wanted
              .node(node.name())
              .toRecord()
              .setState(node.drains() ? State.DRAINING : State.ACTIVE)
              .build();
      NodeRecord known = Objects.requireNonNull(records.put(node.name(), next));
      if (known.getState() != State.DRAINED || !node.drains()) {
        refuse(Nodes.objection(known, next, records.values()));
      }
    }
  }

  private static void refuse(Optional<String> objection) {
    if (objection.isPresent()) {
      throw new IllegalArgumentException(objection.get() + "\nNothing was changed.");
    }
  }

  private JsonNode body(NodeEntry node) {
    return ManagementClient.object()
        .put("site", node.site())
        .put("region", node.region())
        .putPOJO("roles", ClusterFiles.roles(node))
        .put("host", node.host())
        .put("port", node.port())
        .put("revision", fleet.revision())
        .put("drain", node.drains());
  }
}
