package dev.flotilla.cli;

import static java.util.Comparator.comparing;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import dev.flotilla.control.placement.Nodes;
import dev.flotilla.fleet.Topology;
import dev.flotilla.node.FleetFile;
import dev.flotilla.node.NodeEntry;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.io.IOException;
import java.nio.file.Files;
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
record FleetChange(Api admin, FleetFolder folder, FleetFile earlier, FleetFile fleet) {
  /** Each step can be repeated. Gives the answers for the nodes that it changed. */
  List<JsonNode> apply() throws IOException {
    Map<String, State> running = new TreeMap<>();
    for (JsonNode node : admin.at("status").get().path("nodes")) {
      running.put(
          node.path("name").asText(),
          State.valueOf(Ascii.toUpperCase(node.path("state").asText())));
    }
    Set<String> gone = new TreeSet<>(running.keySet());
    earlier.nodes().forEach(node -> gone.add(node.name()));
    fleet.nodes().forEach(node -> gone.remove(node.name()));
    // After an attempt that broke off, the folder does not say which addresses the fleet has.
    Set<NodeEntry> known =
        Files.exists(folder.unfinishedApply()) ? Set.of() : Set.copyOf(earlier.nodes());
    // Drains come last, since they may need the newcomers.
    List<NodeEntry> differing =
        fleet.nodes().stream()
            .filter(node -> !known.contains(node) || !hasState(node, running))
            .sorted(comparing(NodeEntry::drains))
            .toList();
    rehearse(running, gone, differing);

    Files.write(folder.unfinishedApply(), new byte[0]);
    List<JsonNode> changed = new ArrayList<>();
    try {
      gone.forEach(name -> changed.add(admin.at("nodes", name).delete()));
      differing.forEach(node -> changed.add(admin.at("nodes", node.name()).put(body(node))));
    } catch (RuntimeException e) {
      if (!changed.isEmpty()) {
        System.err.printf(
            "Already changed: %s. Apply this file again, or the earlier one.%n",
            String.join(", ", changed.stream().map(it -> it.path("name").asText()).toList()));
      }
      throw e;
    }
    folder.write(fleet);
    Files.delete(folder.unfinishedApply());
    return changed;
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
    return Api.object()
        .put("site", node.site())
        .put("region", node.region())
        .putPOJO("roles", ClusterFiles.roles(node))
        .put("host", node.host())
        .put("port", node.port())
        .put("revision", fleet.revision())
        .put("drain", node.drains());
  }
}
