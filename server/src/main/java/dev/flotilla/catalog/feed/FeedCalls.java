package dev.flotilla.catalog.feed;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.feed.EpochId;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Inquiry;
import dev.flotilla.wire.feed.Position;
import dev.flotilla.wire.feed.Read;
import dev.flotilla.wire.feed.Sample;
import dev.flotilla.wire.feed.Segment;
import java.time.Duration;

/** The calls that spread the catalog's log. Routing replicas serve all but the last three. */
public final class FeedCalls {
  /** How long a sequencer is given to {@link #RENEW} its term. */
  public static final Duration RENEWAL = Duration.ofSeconds(2);

  /** A promise is on disk before it is answered. */
  public static final Method<Inquiry, FeedStatus> INQUIRE =
      new Method<>(250, "feed.inquire", Lane.URGENT, Inquiry.parser(), FeedStatus.parser());

  public static final Method<Append, Appended> APPEND =
      new Method<>(251, "feed.append", Lane.REPLICATION, Append.parser(), Appended.parser());

  /** One-way. A replica hands on what the sequencer has sent it. */
  public static final Method<Append, Empty> PASS_ON =
      new Method<>(254, "feed.pass_on", Lane.REPLICATION, Append.parser(), Empty.parser());

  public static final Method<Read, Segment> READ =
      new Method<>(252, "feed.read", Lane.REPLICATION, Read.parser(), Segment.parser());

  /** By this a host finds out whether the catalog's backup is of the fleet's own history. */
  public static final Method<Position, EpochId> EPOCH_ID =
      new Method<>(255, "feed.epoch_id", Lane.REQUEST, Position.parser(), EpochId.parser());

  /** One-way. The replica compares the sample with its own map, and mends that. */
  public static final Method<Sample, Empty> SCRUB =
      new Method<>(253, "feed.scrub", Lane.BULK, Sample.parser(), Empty.parser());

  /** A sequencer's published entries, for a replica that has no peer to copy. */
  public static final Method<Read, Segment> READ_SEQUENCER =
      new Method<>(150, "feed.read_sequencer", Lane.BULK, Read.parser(), Segment.parser());

  /** Warns a sequencer of a fence. It answers once it has begun an epoch that is no lower. */
  public static final Method<Inquiry, Empty> RENEW =
      new Method<>(151, "feed.renew", Lane.URGENT, Inquiry.parser(), Empty.parser());

  /**
   * Tells a standby that the caller has ended its term, and that it is to begin the next. In the
   * status, {@code promised} is the epoch that ended, or 0 if the caller was not in office.
   */
  public static final Method<FeedStatus, Empty> SUCCEED =
      new Method<>(152, "feed.succeed", Lane.URGENT, FeedStatus.parser(), Empty.parser());

  private FeedCalls() {}
}
