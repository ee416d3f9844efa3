package dev.flotilla.edge.manage;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet, as {@link Reports} shows it. The names of the components are the API's field names.
 *
 * @param ready there is a sequencer that takes changes, shards of both kinds, and a leader for
 *     every shard
 * @param feedLag how many feed entries the furthest routing replica in reach is behind
 * @param stuck one sentence for each thing that is stuck, with the reason, gravest first
 * @param changes one sentence for each change of nodes or shards that is under way
 * @param quarantined one sentence for each database whose SQL crashed a host
 * @param warnings one sentence for each thing that will stop working unless an operator acts
 * @param busiest has a call of its own, which looks up their organizations
 * @param backedUpAsOf the backup has all that was acknowledged by then, if that is known
 */
public record FleetStatus(
    boolean ready,
    @Nullable String sequencer,
    long feedSequence,
    long feedLag,
    List<String> stuck,
    List<String> changes,
    List<String> quarantined,
    List<String> warnings,
    @Nullable String backedUpAsOf,
    Upgrade upgrade,
    LoadSummary load,
    List<SiteState> sites,
    List<NodeState> nodes,
    List<ShardState> shards,
    @JsonIgnore BusiestDatabases busiest) {

  /**
   * How far an upgrade has come.
   *
   * @param newestLevel the level that a finalize would lead to
   * @param obstacles one sentence for each node that stands in its way
   * @param restartTogether nodes that may all restart at once. While releases differ, it has only
   *     nodes of the older.
   */
  public record Upgrade(
      int level, int newestLevel, List<String> obstacles, List<String> restartTogether) {}

  /** One site, with the load of those of its nodes that answered. */
  public record SiteState(String name, String region, LoadSummary load) {}

  /**
   * One node. Only routing replicas and the sequencer have a place in the feed.
   *
   * @param state "active", "draining", or "drained", when it is no longer asked and may be stopped
   * @param url where clients reach it, if it is an edge that answered
   * @param restartObstacle why it may not restart now, or null if it may
   */
  public record NodeState(
      String name,
      String site,
      String region,
      List<String> roles,
      String state,
      boolean reachable,
      boolean hasSetAside,
      @Nullable String release,
      @Nullable Integer newestLevel,
      @Nullable String restartObstacle,
      @Nullable String url,
      @Nullable Long feedSequence,
      @Nullable Long feedLag,
      @Nullable LoadSummary load) {}

  /** One shard, and those of its replicas that answered. */
  public record ShardState(
      int shard,
      String kind,
      String homeSite,
      List<String> members,
      @Nullable String leader,
      @Nullable Integer level,
      long databases,
      long bytes,
      long historyBytes,
      double requestsPerSecond,
      List<String> madeAfterOverride,
      List<ReplicaState> replicas) {}

  /** One node's replica of a shard. */
  public record ReplicaState(
      String node,
      String role,
      long term,
      long appliedIndex,
      long logEntries,
      long feedCursor,
      long databases) {}
}
