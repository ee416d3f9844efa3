package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.job.TargetPage;
import dev.flotilla.wire.job.TargetsQuery;
import dev.flotilla.wire.routing.AccountIds;
import dev.flotilla.wire.routing.AccountList;
import dev.flotilla.wire.routing.AccountQuery;
import dev.flotilla.wire.routing.AccountView;
import dev.flotilla.wire.routing.DatabasePage;
import dev.flotilla.wire.routing.Entries;
import dev.flotilla.wire.routing.EntriesQuery;
import dev.flotilla.wire.routing.Heartbeat;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.routing.ListDatabases;
import dev.flotilla.wire.routing.Located;
import dev.flotilla.wire.routing.Lookup;
import dev.flotilla.wire.routing.Placements;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.search.AccountSearch;
import dev.flotilla.wire.search.DatabaseSearch;
import dev.flotilla.wire.search.Found;
import dev.flotilla.wire.usage.Sources;
import dev.flotilla.wire.usage.UsageQuery;

/** What a routing replica serves to edges and hosts. No call waits on the central region. */
public final class RoutingCalls {
  public static final Method<Lookup, Located> LOOKUP =
      new Method<>(200, "routing.lookup", Lane.REQUEST, Lookup.parser(), Located.parser());

  /** {@code NOT_FOUND} only after a full round, and {@code UNAVAILABLE} short of one. */
  public static final Method<AccountQuery, AccountView> ACCOUNT =
      new Method<>(
          201, "routing.account", Lane.REQUEST, AccountQuery.parser(), AccountView.parser());

  /** Like {@link #ACCOUNT}, which a host passes on to its own replicas for an edge. */
  public static final Method<AccountQuery, AccountView> ACCOUNT_BY_HOST =
      new Method<>(
          208,
          "routing.account_by_host",
          Lane.REQUEST,
          AccountQuery.parser(),
          AccountView.parser());

  /** Gives the wanted accounts, as far as the replica has them now. */
  public static final Method<AccountIds, AccountList> ACCOUNTS =
      new Method<>(
          206, "routing.accounts", Lane.REQUEST, AccountIds.parser(), AccountList.parser());

  /** {@code UNAVAILABLE} short of a full round. */
  public static final Method<ListDatabases, DatabasePage> LIST =
      new Method<>(
          202, "routing.list", Lane.REQUEST, ListDatabases.parser(), DatabasePage.parser());

  /** The databases of a page of {@link #LIST} that a job selects. */
  public static final Method<TargetsQuery, TargetPage> TARGETS =
      new Method<>(810, "routing.targets", Lane.BULK, TargetsQuery.parser(), TargetPage.parser());

  /**
   * The shards that have, or have had, an account's databases. {@code UNAVAILABLE} short of a full
   * round.
   */
  public static final Method<UsageQuery, Sources> SHARDS =
      new Method<>(687, "routing.shards", Lane.REQUEST, UsageQuery.parser(), Sources.parser());

  /** Only those that its databases have left, which takes no scan of its names. */
  public static final Method<UsageQuery, Sources> VACATED =
      new Method<>(207, "routing.vacated", Lane.REQUEST, UsageQuery.parser(), Sources.parser());

  /** Every shard that the replica knows. A round that falls short is no failure. */
  public static final Method<PlacementsQuery, Placements> PLACEMENTS =
      new Method<>(
          203, "routing.placements", Lane.REQUEST, PlacementsQuery.parser(), Placements.parser());

  /** The published entries that the replica has for a shard, past its cursor. */
  public static final Method<EntriesQuery, Entries> ENTRIES =
      new Method<>(204, "routing.entries", Lane.REQUEST, EntriesQuery.parser(), Entries.parser());

  /** For a new era's leader that no sequencer answers. */
  public static final Method<FeedQuery, ShardFeed> SHARD_FEED =
      new Method<>(209, "routing.shard_feed", Lane.BULK, FeedQuery.parser(), ShardFeed.parser());

  public static final Method<Heartbeat, HeartbeatReply> HEARTBEAT =
      new Method<>(
          205, "routing.heartbeat", Lane.REQUEST, Heartbeat.parser(), HeartbeatReply.parser());

  public static final Method<AccountSearch, Found> SEARCH_ACCOUNTS =
      new Method<>(
          280, "routing.search.accounts", Lane.REQUEST, AccountSearch.parser(), Found.parser());

  public static final Method<DatabaseSearch, Found> SEARCH_DATABASES =
      new Method<>(
          281, "routing.search.databases", Lane.REQUEST, DatabaseSearch.parser(), Found.parser());

  private RoutingCalls() {}
}
