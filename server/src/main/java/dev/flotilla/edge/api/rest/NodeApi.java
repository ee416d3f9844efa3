package dev.flotilla.edge.api.rest;

import static dev.flotilla.edge.api.route.Routes.ADMIN;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Ascii;
import dev.flotilla.edge.api.route.ApiCall;
import dev.flotilla.edge.api.route.Endpoint;
import dev.flotilla.edge.api.route.Fields;
import dev.flotilla.edge.api.route.Routes;
import dev.flotilla.edge.http.ApiJson;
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
import org.jspecify.annotations.Nullable;

/** The operator's calls that change the fleet's nodes and its level, for {@code flotilla fleet}. */
public final class NodeApi {
  record Entry(
      String site,
      String region,
      List<String> roles,
      String host,
      Fields.Count port,
      Fields.@Nullable Count revision,
      @Nullable Boolean drain) {}

  private static final String PATH = ADMIN + "/nodes/{node}";
  private static final int MAX_HOST_LENGTH = 253;

  private final Management management;

  public NodeApi(Management management) {
    this.management = management;
  }

  public void addTo(Routes routes) {
    routes.forOperator(Endpoint.put(PATH), Entry.class, this::put);
    routes.forOperator(Endpoint.delete(PATH), this::remove);
    routes.forOperator(Endpoint.post(ADMIN + "/upgrade/finalize"), this::finalizeUpgrade);
  }

  private CompletableFuture<?> finalizeUpgrade(ApiCall call) {
    return management
        .fleet()
        .finalizeUpgrade(call.deadline())
        .thenApply(done -> ApiJson.object().put("level", done.getLevel()));
  }

  private CompletableFuture<?> put(ApiCall call, Entry body) {
    String host = body.host();
    long port = body.port().value();
    if (host.length() > MAX_HOST_LENGTH
        || !host.matches("[\\w.:\\[\\]-]+")
        || port < 1
        || port > 65_535) {
      throw Code.BAD_REQUEST.because("a node needs a \"host\", and a \"port\" from 1 to 65535");
    }
    Node node =
        new Node(
            name(call.get("node")), name(body.site()), name(body.region()), roles(body.roles()));
    NodeRecord record =
        node.toRecord()
            .setHost(host)
            .setPort((int) port)
            .setRevision(body.revision() == null ? 0 : body.revision().value())
            .setState(Boolean.TRUE.equals(body.drain()) ? State.DRAINING : State.ACTIVE)
            .build();
    return management
        .fleet()
        .putNode(record, call.deadline())
        .thenApply(it -> view(it.getName(), it.getState()));
  }

  private CompletableFuture<?> remove(ApiCall call) {
    String name = name(call.get("node"));
    return management
        .fleet()
        .removeNode(name, call.deadline())
        .thenApply(_ -> view(name, State.REMOVED));
  }

  private static String name(String text) {
    if (!text.matches(Topology.NAME)) {
      throw Code.BAD_REQUEST.because(
          "nodes, sites and regions have names of up to 64 lower-case letters, digits and dashes");
    }
    return text;
  }

  private static Set<Role> roles(List<String> asked) {
    Set<Role> roles = EnumSet.allOf(Role.class);
    roles.removeIf(role -> !asked.contains(role.label()));
    if (roles.isEmpty() || roles.size() < asked.stream().distinct().count()) {
      throw Code.BAD_REQUEST.because("\"roles\" must list some of edge, routing, host and control");
    }
    return roles;
  }

  private static ObjectNode view(String name, State state) {
    return ApiJson.object().put("name", name).put("state", Ascii.toLowerCase(state.name()));
  }
}
