package dev.flotilla.node;

import com.google.common.io.Closer;
import dev.flotilla.fleet.Role;
import dev.flotilla.node.rehearsal.FreePorts;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;

/**
 * A fleet of three that runs inside one JVM, to have its code loaded and compiled. It has its own
 * folder, secrets and metrics, listens on loopback alone, and knows of no other node.
 */
public final class PrivateFleet implements Closeable {
  private static final List<String> NAMES = List.of("a", "b", "c");

  private final List<Node> nodes = new ArrayList<>();
  private final List<Roles> roles = new ArrayList<>();

  PrivateFleet() {}

  /** Such a fleet's file, with ports that are free now. The first node has every role. */
  public static FleetFile plan() throws IOException {
    Iterator<Integer> ports = FreePorts.find(3 * NAMES.size()).iterator();
    List<NodeEntry> entries = new ArrayList<>();
    for (String name : NAMES) {
      List<Role> roles =
          entries.isEmpty() ? List.of(Role.values()) : List.of(Role.EDGE, Role.ROUTING, Role.HOST);
      entries.add(
          new NodeEntry(
              name,
              name,
              "here",
              roles,
              NodeEntry.LOOPBACK,
              null,
              ports.next(),
              ports.next(),
              ports.next(),
              null));
    }
    return FleetFile.generate(entries);
  }

  /** Writes the fleet's file and its certificates into a folder, and returns that file. */
  public static Path install(FleetFile fleet, Path folder) throws IOException {
    Path file = folder.resolve(FleetFile.NAME);
    fleet.write(file);
    Authority authority = new Authority(fleet, folder);
    for (NodeEntry node : fleet.nodes()) {
      authority.issue(node, folder);
    }
    return file;
  }

  /** Close it even if this fails. {@code onFailure} is told what would stop a real node. */
  void start(FleetFile fleet, Path folder, Consumer<Throwable> onFailure) throws IOException {
    Path file = install(fleet, folder);
    for (String name : NAMES) {
      Node node = new Node(file, name, folder.resolve(name), folder, folder, onFailure);
      nodes.add(node);
      roles.add(node.serve(_ -> {}));
    }
  }

  /** Has one node give its shards to the others, which then wake those databases. */
  void changeLeaders() {
    var _ = nodes.getLast().onLoop(roles.getLast()::handOver);
  }

  @Override
  public void close() throws IOException {
    try (Closer all = Closer.create()) {
      nodes.forEach(node -> all.register(node::close));
    }
  }
}
