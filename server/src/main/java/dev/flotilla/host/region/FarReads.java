package dev.flotilla.host.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A shard's leader, as the databases with read regions need it, for one term. While none is read
 * from afar, it costs a query one look at its record, and a commit one at an empty map.
 */
public final class FarReads implements CommitObserver {
  private static final Duration TICK = Duration.ofMillis(500);

  /** The others are read at their leader, until one of these is idle. */
  private static final int MAX_DATABASES = 256;

  private final RegionTerm term;
  private final NodeContext context;

  /** By sequence number. */
  private final Map<Long, FarDatabase> databases = new TreeMap<>();

  public FarReads(RegionTerm term) {
    this.term = term;
    this.context = term.context();
  }

  public static void serve(Network network, LocalLeaders<FarReads> leaders) {
    network.serve(
        ShardCalls.CLOSE_OUTPOSTS,
        (_, route) ->
            leaders
                .of(route.getShard())
                .withdraw(route.getSequence())
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  /** Call it before the term logs anything about a database. */
  public void start() {
    term.leader()
        .state()
        .summary()
        .getOutpostsList()
        .forEach(it -> watch(it.getRoute()).inherit(it));
  }

  /** Call it with each lone read that comes to the leader. True if it is one for an outpost. */
  public boolean onRead(Database record, String edge) {
    if (!record.getConfiguration().hasReadRegions()) {
      return false;
    }
    Optional<FarDatabase> database = count(record, edge, 1);
    database.ifPresent(it -> it.onStrayRead(regionOf(edge), edge));
    return database.isPresent();
  }

  /** Call it with the reads that have reached a copy, by their edges. */
  public void onReport(Route route, Map<String, Integer> arrived) {
    term.leader()
        .state()
        .records
        .find(route)
        .map(ObjectRecord::getDatabase)
        .filter(record -> record.getConfiguration().hasReadRegions())
        .ifPresent(record -> arrived.forEach((edge, reads) -> count(record, edge, reads)));
  }

  /** The regions that are named get their outposts without waiting for a read. */
  @Override
  public void onChanged(Database record) {
    if (record.getConfiguration().hasReadRegions()) {
      for (Topology.Node edge : context.topology().with(Role.EDGE)) {
        count(record, edge.name(), 0).ifPresent(FarDatabase::endRest);
      }
    }
  }

  /** Calls {@code log} once no outpost can serve a read that would miss the part, and in order. */
  public CompletableFuture<Void> announce(
      CommitEntry part, Function<ByteString, CompletableFuture<Void>> log) {
    FarDatabase database = find(part.layer());
    return database == null
        ? log.apply(part.command())
        : database.announce(part, () -> log.apply(part.command()));
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    FarDatabase database = find(commit.layer());
    if (database != null) {
      database.onCommit(commit);
    }
  }

  /**
   * Closes a database's outposts, and completes once none can serve. An entry that is proposed in
   * that very task is applied before any new outpost serves.
   */
  public CompletableFuture<Void> withdraw(long sequence) {
    FarDatabase database = find(sequence);
    return database == null ? completedFuture(null) : database.withdraw();
  }

  /** The same, for the database whose record an entry of the feed would change or remove. */
  public CompletableFuture<Void> withdrawFor(Entry entry) {
    return switch (entry.getChangeCase()) {
      case DATABASE_CHANGED -> withdraw(entry.getDatabaseChanged().getRoute().getSequence());
      case DATABASE_DELETED -> withdraw(entry.getDatabaseDeleted().getRoute().getSequence());
      case OBJECT_REMOVED -> withdraw(entry.getObjectRemoved().getRoute().getSequence());
      default -> completedFuture(null);
    };
  }

  @Override
  public void stop(Failure cause) {
    List.copyOf(databases.values()).forEach(database -> database.stop(cause));
  }

  private Optional<FarDatabase> count(Database record, String edge, int reads) {
    if (context.topology().siteIfFar(edge, context.self()) == null
        || !RegionDemand.allows(record.getConfiguration(), regionOf(edge))
        || (find(record.getRoute().getSequence()) == null && databases.size() >= MAX_DATABASES)) {
      return Optional.empty();
    }
    FarDatabase database = watch(record.getRoute());
    database.demand.onReads(regionOf(edge), reads);
    return Optional.of(database);
  }

  private String regionOf(String node) {
    return context.topology().node(node).region();
  }

  private @Nullable FarDatabase find(long sequence) {
    return databases.isEmpty() ? null : databases.get(sequence);
  }

  private FarDatabase watch(Route route) {
    if (databases.isEmpty()) {
      context.loop().schedule(Duration.ZERO, this::tickDatabases);
    }
    return databases.computeIfAbsent(route.getSequence(), _ -> new FarDatabase(term, route));
  }

  /** All tick together, so that their leases share one round. */
  private void tickDatabases() {
    if (term.leader().hasEnded()) {
      return;
    }
    for (Map.Entry<Long, FarDatabase> each : ImmutableMap.copyOf(databases).entrySet()) {
      if (!each.getValue().tick()) {
        databases.remove(each.getKey());
      }
    }
    if (!databases.isEmpty()) {
      context.loop().schedule(TICK, this::tickDatabases);
    }
  }
}
