package dev.flotilla.node;

import com.google.common.primitives.Longs;
import dev.flotilla.control.Control;
import dev.flotilla.control.Witness;
import dev.flotilla.control.placement.Inheritance;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.EdgeSettings;
import dev.flotilla.edge.audit.AuditLog;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.host.Host;
import dev.flotilla.node.rehearsal.Curtain;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.raft.Replicas;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.routing.AccountDetour;
import dev.flotilla.routing.Gateway;
import dev.flotilla.routing.Gateways;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.routing.RoutingReplica;
import dev.flotilla.routing.ShardDirectory;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.QueryPort;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.sql.pipeline.Session;
import dev.flotilla.usage.QuotaWatcher;
import dev.flotilla.usage.Relay;
import dev.flotilla.usage.Reporter;
import dev.flotilla.wire.status.NodeStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roles of one node, put together. It knows the world only through its arguments. */
public final class Roles {
  /** What some roles need beyond the context. A supplier is called only by a node with its role. */
  public record Services(
      Supplier<Session.Factory> sessions,
      TurnRunners sqlWorkers,
      long objectMemoryBytes,
      int hotReadsPerSecond,
      Tuning replication,
      Supplier<CatalogStore> catalog,
      int catalogOperationsPerSecond,
      Policy placement,
      EdgeSettings edge) {}

  private final NodeContext context;
  private final Services services;
  private final List<Consumer<NodeStatus.Builder>> describers = new ArrayList<>();
  private final List<Supplier<CompletableFuture<Void>>> handOvers = new ArrayList<>();
  private @Nullable Edge edge;
  private @Nullable RoutingReplica replica;
  private @Nullable Control control;
  private @Nullable Host host;
  private @Nullable Curtain curtain;
  private @Nullable QueryPort port;
  private boolean stopping;

  private Roles(NodeContext context, Services services) {
    this.context = context;
    this.services = services;
  }

  /** Starts every role that the node has in the topology. Call it on the loop. */
  public static Roles start(NodeContext context, Services services) {
    Roles roles = new Roles(context, services);
    DiskProbe disk = new DiskProbe(context);
    disk.start();
    roles.describeWith(disk::describe);
    if (context.self().has(Role.ROUTING)) {
      roles.startRouting(disk);
    }
    if (context.self().has(Role.CONTROL)) {
      roles.startControl();
    }
    if (Stream.of(Role.ROUTING, Role.HOST, Role.EDGE).anyMatch(context.self()::has)) {
      roles.startDataPlane(disk);
    }
    context
        .network()
        .serve(NodeCalls.STATUS, (_, _) -> CompletableFuture.completedFuture(roles.status()));
    return roles;
  }

  public Optional<Edge> edge() {
    return Optional.ofNullable(edge);
  }

  public Optional<Control> control() {
    return Optional.ofNullable(control);
  }

  public Optional<Host> host() {
    return Optional.ofNullable(host);
  }

  Optional<QueryPort> port() {
    return Optional.ofNullable(port);
  }

  public Optional<Replicas> replicas() {
    return host().map(Host::replicas);
  }

  /** See {@link Curtain}. Call it on the loop, before any client is served. */
  void rehearseWith(Curtain.Rehearser rehearser) {
    if (curtain != null) {
      curtain.lower(rehearser);
    }
  }

  /** Lets something other than a role add to the node's status. */
  public void describeWith(Consumer<NodeStatus.Builder> describer) {
    describers.add(describer);
  }

  public NodeStatus status() {
    NodeStatus.Builder status =
        NodeStatus.newBuilder()
            .setRelease(context.level().release().name())
            .setNewestLevel(context.level().release().newestLevel())
            .setLevel(context.level().get())
            .setStopping(stopping);
    describers.forEach(describer -> describer.accept(status));
    return status.build();
  }

  /** Passes whatever this node leads to others, so that a planned stop goes unseen. */
  public CompletableFuture<Void> handOver() {
    stopping = true;
    return Futures.all(handOvers.stream().map(Supplier::get).toList());
  }

  private void startRouting(DiskProbe disk) {
    replica = new RoutingReplica(context);
    replica.watchDisk(disk::isHung);
    replica.start();
    Gateway.serve(context.network());
    if (!context.self().has(Role.CONTROL)) {
      new Witness(context).start();
    }
    describers.add(replica::describe);
  }

  private void startControl() {
    control =
        new Control(
            context,
            services.catalog().get(),
            services.catalogOperationsPerSecond(),
            services.placement());
    control.onOwnDelete(
        AuditLog.ofExpiries(context, new ShardClient(context, control.directory()))::addExpiry);
    control.start();
    handOvers.add(control::handOver);
    describers.add(control::describe);
  }

  /** The roles of one node share their clients, and what those have learned. */
  private void startDataPlane(DiskProbe disk) {
    RoutingClient routing = new RoutingClient(context);
    ShardDirectory directory = new ShardDirectory(context, routing);
    ShardClient shards = new ShardClient(context, directory);
    QuotaWatcher quotas = new QuotaWatcher(context, shards);
    QueryPort port = new QueryPort(context);
    this.port = port;
    directory.start();
    quotas.start();
    if (replica != null) {
      Relay relay = new Relay(context, shards, replica::account);
      replica.onAccountEntry(relay::onAccountEntry);
      relay.start();
    }
    if (context.self().has(Role.HOST)) {
      AccountDetour.serve(context.network(), routing);
      Reporter reporter = new Reporter(context);
      Host host =
          new Host(
              context,
              services.sessions().get(),
              services.sqlWorkers(),
              services.objectMemoryBytes(),
              services.hotReadsPerSecond(),
              services.replication(),
              routing,
              shards,
              reporter,
              quotas);
      host.replicas().watchDisk(disk::isHung);
      Replicas replicas = host.replicas();
      Curtain curtain =
          new Curtain(
              context,
              replicas::isCatchingUp,
              () -> !replicas.leaderLogs().isEmpty(),
              replicas::awaitsOwnShard);
      this.curtain = curtain;
      host.replicas()
          .watchStrain(() ->
              Longs.max(
                  port.strainNanos(), services.sqlWorkers().strainNanos(), curtain.strainNanos()));
      host.replicas().askWitnessesBy(Gateways.toCentre(context));
      host.start();
      new Inheritance(context, directory::known).start();
      quotas.onNewEra(host::recount);
      this.host = host;
      port.serve(host.queries());
      port.inquiries().answerFor(host.jobRunner().sender());
      port.watchStarvation(host.replicas()::isStarved);
      port.watchCatchUp(() -> host.replicas().isCatchingUp() || curtain.isDown());
      port.ackWith(host.replicas()::leaderAck);

      port.serveReads(host.readers()::newEngine);
      handOvers.add(host.readers()::report);
      handOvers.add(host.replicas()::handOver);
      describers.add(host::describe);
      describers.add(curtain::describe);
      describers.add(directory::describeMissingReplicas);
      describers.add(reporter::describe);
    }
    if (context.self().has(Role.EDGE)) {
      edge = new Edge(context, services.edge(), routing, shards, port, quotas);
    }
  }
}
