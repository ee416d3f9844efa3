package dev.flotilla.edge.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.edge.http.Json;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.catalog.NodeRecord.State;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The operator's calls that change the fleet's nodes. {@code flotilla fleet apply} makes them. */
final class NodeApi {
  private static final int MAX_HOST_LENGTH = 253;

  private final Management management;

  NodeApi(Management management) {
    this.management = management;
  }

  void addTo(Routes routes) {
    routes.addForOperator("PUT", "/nodes/{node}", this::put);
    routes.addForOperator("DELETE", "/nodes/{node}", (call, _) -> remove(call));
  }

  private CompletableFuture<?> put(Call call, Body body) {
    String host = body.string("host");
    long port = body.count("port").orElse(0);
    if (host.length() > MAX_HOST_LENGTH
        || !host.matches("[\\w.:\\[\\]-]+")
        || port < 1
        || port > 65_535) {
      throw Code.BAD_REQUEST.because("a node needs a \"host\", and a \"port\" from 1 to 65535");
    }
    Node node =
        new Node(
            name(call.get("node")),
            name(body.string("site")),
            name(body.string("region")),
            roles(body));
    NodeRecord record =
        node.toRecord()
            .setHost(host)
            .setPort((int) port)
            .setRevision(body.count("revision").orElse(0))
            .setState(body.flag("drain").orElse(false) ? State.DRAINING : State.ACTIVE)
            .build();
    return management.fleet().putNode(record).thenApply(it -> view(it.getName(), it.getState()));
  }

  private CompletableFuture<?> remove(Call call) {
    String name = name(call.get("node"));
    return management.fleet().removeNode(name).thenApply(_ -> view(name, State.REMOVED));
  }

  private static String name(String text) {
    if (!text.matches(Topology.NAME)) {
      throw Code.BAD_REQUEST.because(
          "nodes, sites and regions have names of up to 64 lower-case letters, digits and dashes");
    }
    return text;
  }

  private static Set<Role> roles(Body body) {
    List<String> asked = body.strings("roles");
    Set<Role> roles = EnumSet.allOf(Role.class);
    roles.removeIf(role -> !asked.contains(role.label()));
    if (roles.isEmpty() || roles.size() < Set.copyOf(asked).size()) {
      throw Code.BAD_REQUEST.because("\"roles\" must list some of edge, routing, host and control");
    }
    return roles;
  }

  private static ObjectNode view(String name, State state) {
    return Json.object().put("name", name).put("state", Ascii.toLowerCase(state.name()));
  }
}
