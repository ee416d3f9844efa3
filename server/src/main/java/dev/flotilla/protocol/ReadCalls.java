package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.order.Moment;
import dev.flotilla.wire.raft.LeaderAck;
import dev.flotilla.wire.read.CopyUpdate;
import dev.flotilla.wire.read.Fetch;
import dev.flotilla.wire.read.HeadStart;
import dev.flotilla.wire.read.Heard;
import dev.flotilla.wire.read.Inquiry;
import dev.flotilla.wire.read.Notice;
import dev.flotilla.wire.read.QuickReadIndexReply;
import dev.flotilla.wire.read.QuickReadIndexRequest;
import dev.flotilla.wire.read.ReadIndexRequest;
import dev.flotilla.wire.read.ReadPlan;
import dev.flotilla.wire.read.ReadReport;
import dev.flotilla.wire.read.WitnessRequest;
import dev.flotilla.wire.shard.Answer;
import dev.flotilla.wire.shard.Query;
import dev.flotilla.wire.usage.Excess;
import java.time.Duration;

/** The calls that spread a hot database's reads. */
public final class ReadCalls {
  /**
   * To any host. It writes nothing, so after any failure the query can go to the shard's leader.
   */
  public static final Method<Query, Answer> READ =
      new Method<>(370, "read.query", Lane.REQUEST, Query.parser(), Answer.parser());

  /** To a leader, which answers once a quorum has confirmed it since the request came. */
  public static final Method<ReadIndexRequest, CopyUpdate> ASK =
      new Method<>(371, "read.ask", Lane.REQUEST, ReadIndexRequest.parser(), CopyUpdate.parser());

  /** To a leader, which answers at once. */
  public static final Method<QuickReadIndexRequest, QuickReadIndexReply> ASK_QUICKLY =
      new Method<>(
          379,
          "read.ask.quickly",
          Lane.REQUEST,
          QuickReadIndexRequest.parser(),
          QuickReadIndexReply.parser());

  /** To the witness of a quick request. */
  public static final Method<WitnessRequest, LeaderAck> ASK_WITNESS =
      new Method<>(389, "read.summon", Lane.REQUEST, WitnessRequest.parser(), LeaderAck.parser());

  /** To a leader, for at most {@link CopyCalls#MAX_PAGES}. */
  public static final Method<Fetch, Pages> FETCH =
      new Method<>(372, "read.fetch", Lane.BULK, Fetch.parser(), Pages.parser());

  /** To a leader, which bills it. It must not be repeated. */
  public static final Method<ReadReport, Excess> REPORT =
      new Method<>(373, "read.report", Lane.REQUEST, ReadReport.parser(), Excess.parser());

  /** One-way, from a leader to a host that it has chosen for a copy. */
  public static final Method<HeadStart, Empty> HEAD_START =
      new Method<>(388, "read.head.start", Lane.REQUEST, HeadStart.parser(), Empty.parser());

  /** One-way, from a leader to an edge. */
  public static final Method<ReadPlan, Empty> PLAN =
      new Method<>(374, "read.plan", Lane.REQUEST, ReadPlan.parser(), Empty.parser());

  /**
   * To a host of an outpost, which answers with its clock. It leaves that out if it has no room.
   */
  public static final Method<Notice, Moment> NOTIFY =
      new Method<>(375, "read.notify", Lane.REQUEST, Notice.parser(), Moment.parser());

  /** To a host of an outpost, which gives up its lease. */
  public static final Method<Route, Empty> WITHDRAW =
      new Method<>(376, "read.withdraw", Lane.REQUEST, Route.parser(), Empty.parser());

  /** Between the hosts of an outpost. It fails unless the receiver has a lease. */
  public static final Method<Inquiry, Heard> INQUIRE =
      new Method<>(377, "read.inquire", Lane.REQUEST, Inquiry.parser(), Heard.parser());

  /** To any host, which answers once any lease that was running has ended by its clock. */
  public static final Method<Empty, Empty> OUTWAIT =
      new Method<>(378, "read.outwait", Lane.REQUEST, Empty.parser(), Empty.parser());

  /** How long a host of an outpost serves with no word from a confirmed leader. */
  public static final Duration LEASE = Duration.ofMillis(2_500);

  /** See {@link #PLAN_RENEWAL}. An outpost's plan goes to every edge of its region, so seldom. */
  public static final Duration REGIONAL_PLAN_RENEWAL = Duration.ofSeconds(30);

  /** A leader repeats each plan this often, and an edge drops one that has missed two turns. */
  public static final Duration PLAN_RENEWAL = Duration.ofSeconds(4);

  private ReadCalls() {}
}
