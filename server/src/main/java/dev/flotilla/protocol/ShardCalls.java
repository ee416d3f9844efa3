package dev.flotilla.protocol;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.routing.Recall;
import dev.flotilla.wire.routing.Recalled;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.AwaitEntry;
import dev.flotilla.wire.shard.Cursor;
import dev.flotilla.wire.shard.Detour;
import dev.flotilla.wire.shard.FindByName;
import dev.flotilla.wire.shard.Follow;
import dev.flotilla.wire.shard.Found;
import dev.flotilla.wire.shard.ListObjects;
import dev.flotilla.wire.shard.ObjectInfo;
import dev.flotilla.wire.shard.ObjectPage;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.shard.Settle;
import dev.flotilla.wire.shard.Settlement;
import dev.flotilla.wire.usage.Breakdown;
import dev.flotilla.wire.usage.BreakdownQuery;
import dev.flotilla.wire.usage.Holdings;
import dev.flotilla.wire.usage.HoldingsQuery;
import dev.flotilla.wire.usage.InsightList;
import dev.flotilla.wire.usage.InsightQuery;
import dev.flotilla.wire.usage.Leftover;
import dev.flotilla.wire.usage.SlowList;
import dev.flotilla.wire.usage.SlowQuery;
import dev.flotilla.wire.usage.Uncounted;

/**
 * What a host serves. But for the two calls that found a shard, only its leader answers; another
 * member fails with {@code NOT_LEADER}.
 */
public final class ShardCalls {

  /** Answered once the founder's state is on disk. It can be repeated. */
  public static final Method<Found, Empty> FOUND =
      new Method<>(301, "shard.found", Lane.REQUEST, Found.parser(), Empty.parser());

  public static final Method<Follow, Cursor> FOLLOW =
      new Method<>(302, "shard.follow", Lane.REQUEST, Follow.parser(), Cursor.parser());

  /** Answers once the shard has committed the entry. {@code UNAVAILABLE} if that takes too long. */
  public static final Method<AwaitEntry, Empty> AWAIT_ENTRY =
      new Method<>(307, "shard.await_entry", Lane.REQUEST, AwaitEntry.parser(), Empty.parser());

  /**
   * {@code NOT_FOUND} if the database has been deleted. {@code UNAVAILABLE} if its create has not
   * reached the shard.
   */
  public static final Method<Query, Answer> QUERY =
      new Method<>(303, "shard.query", Lane.REQUEST, Query.parser(), Answer.parser());

  /**
   * {@code NOT_FOUND} if the shard does not hold the database now: it has been deleted, or its
   * create cannot have been acknowledged yet.
   */
  public static final Method<Route, ObjectInfo> DESCRIBE =
      new Method<>(304, "shard.describe", Lane.REQUEST, Route.parser(), ObjectInfo.parser());

  /** {@code NOT_FOUND} if the shard holds no database of that name now. */
  public static final Method<FindByName, ObjectInfo> FIND_BY_NAME =
      new Method<>(
          305, "shard.find_by_name", Lane.REQUEST, FindByName.parser(), ObjectInfo.parser());

  /** Answers once no write that the database's configuration or tokens forbid can be stored. */
  public static final Method<Route, Empty> ENFORCE =
      new Method<>(306, "shard.enforce", Lane.REQUEST, Route.parser(), Empty.parser());

  /** Answers once no read region can serve the database, and none will for a second. */
  public static final Method<Route, Empty> CLOSE_OUTPOSTS =
      new Method<>(308, "shard.close_outposts", Lane.REQUEST, Route.parser(), Empty.parser());

  /** Bars an attempt at a query from starting, and says what became of it. It can be repeated. */
  public static final Method<Settle, Settlement> SETTLE =
      new Method<>(320, "shard.settle", Lane.REQUEST, Settle.parser(), Settlement.parser());

  /** Any member answers it, with the leader's encoded answer or its failure. */
  public static final Method<Detour, BytesValue> DETOUR =
      new Method<>(321, "shard.detour", Lane.REQUEST, Detour.parser(), BytesValue.parser());

  /** For a routing replica that is looking into a digest that differs from the catalog's. */
  public static final Method<ListObjects, ObjectPage> LIST_OBJECTS =
      new Method<>(310, "shard.list_objects", Lane.BULK, ListObjects.parser(), ObjectPage.parser());

  /** To a data shard, from a routing replica that is cut off from the feed. */
  public static final Method<Recall, Recalled> RECALL_DATABASES =
      new Method<>(311, "shard.recall_databases", Lane.BULK, Recall.parser(), Recalled.parser());

  /** Like {@link #RECALL_DATABASES}, to a ledger shard. */
  public static final Method<Recall, Recalled> RECALL_ACCOUNTS =
      new Method<>(312, "shard.recall_accounts", Lane.BULK, Recall.parser(), Recalled.parser());

  public static final Method<BreakdownQuery, Breakdown> BREAKDOWN =
      new Method<>(683, "shard.breakdown", Lane.BULK, BreakdownQuery.parser(), Breakdown.parser());

  public static final Method<SlowQuery, SlowList> SLOWEST =
      new Method<>(684, "shard.slowest", Lane.REQUEST, SlowQuery.parser(), SlowList.parser());

  /** {@code UNAVAILABLE} while a database of the account is passing to or from the shard. */
  public static final Method<HoldingsQuery, Holdings> HOLDINGS =
      new Method<>(685, "shard.holdings", Lane.BULK, HoldingsQuery.parser(), Holdings.parser());

  /** The call can be repeated. It needs level 6. */
  public static final Method<Uncounted, Empty> COUNT =
      new Method<>(689, "shard.count", Lane.BULK, Uncounted.parser(), Empty.parser());

  /** Removes all usage of a deleted account from a data shard. It can be repeated. */
  public static final Method<Leftover, Empty> FORGET_ACCOUNT =
      new Method<>(313, "shard.forget_account", Lane.BULK, Leftover.parser(), Empty.parser());

  /** Any host answers it, with what it has run itself. */
  public static final Method<InsightQuery, InsightList> INSIGHTS =
      new Method<>(641, "shard.insights", Lane.BULK, InsightQuery.parser(), InsightList.parser());

  private ShardCalls() {}
}
