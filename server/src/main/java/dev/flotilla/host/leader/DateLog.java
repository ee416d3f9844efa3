package dev.flotilla.host.leader;

import static dev.flotilla.pages.VolumeState.isBehind;

import dev.flotilla.pages.ClockDoubts;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DateAnchors;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.SetClockDoubts;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * Runs a shard's steady clock for one term, and logs {@link DateAnchors}. The log shows how early a
 * commit may be dated before it has that commit, so no host has to remember what its clock did. It
 * also logs the shard's {@link ClockDoubts}, from the moment that its host has one.
 */
public final class DateLog implements LeaderFeature {
  /** What a host knows of the time. */
  public interface Clock {
    /** The time to give a commit. For any thread. */
    CommitTime now();

    /** This host's. An open one goes again if the other clocks prove to be the wrong ones. */
    ClockDoubts doubts();

    /** The time at which other nodes last bore this clock out, if that was after {@code nanos}. */
    OptionalLong agreedMillisSince(long nanos);
  }

  private final Loop loop;
  private final SummaryOrBuilder summary;
  private final Clock clock;
  private final Consumer<DataCommand.Builder> log;
  private final long termStartNanos;
  private final long startNanos;
  private final long startMillis;

  /** The last anchor in the log, which may not be applied yet. */
  private DateAnchor last;

  /**
   * The doubts of earlier terms. Nobody is left to withdraw an open one, so it can only be closed.
   */
  private ClockDoubts earlierDoubts;

  /** The last in the log, which may not be applied yet. */
  private ClockDoubts loggedDoubts;

  /**
   * {@code markedNanos} is when this replica applied the last anchor, or else opened. Only the time
   * since then is sure to have passed.
   */
  public DateLog(
      Loop loop,
      SummaryOrBuilder summary,
      Clock clock,
      Consumer<DataCommand.Builder> log,
      long markedNanos) {
    this.loop = loop;
    this.summary = summary;
    this.clock = clock;
    this.termStartNanos = loop.nanoTime();
    this.earlierDoubts = new ClockDoubts(summary.getClockDoubtsList());
    this.loggedDoubts = earlierDoubts;
    this.log = log;
    this.last = applied().isEmpty() ? DateAnchor.getDefaultInstance() : applied().getLast();
    this.startNanos = markedNanos;
    this.startMillis = last.getSteadyMillis();
  }

  /** The anchors for every commit that has been applied, as of now. */
  public DateAnchors anchors() {
    return DateAnchors.at(steadyMillis(), applied());
  }

  /**
   * Call it before a commit is logged. A date that is earlier than the anchors allow would make the
   * commit seem old. A later one does no harm, so a jump ahead can wait for the sweep.
   */
  public void beforeLogging(CommitEntry commit) {
    if (!commit.hasMore() && isBehind(commit.timeMillis(), expectedDateMillis())) {
      anchor(commit.timeMillis());
    }
  }

  /**
   * Logs an anchor if the clocks have jumped ahead, or if the last anchor is as old as the
   * interval.
   */
  public void anchorIfDue(long intervalMillis) {
    long date = clock.now().latestMillis();
    if (steadyMillis() - last.getSteadyMillis() >= intervalMillis
        || isBehind(expectedDateMillis(), date)) {
      anchor(date);
    }
  }

  /** All that this shard's dates are in doubt by, logged or not. */
  public ClockDoubts doubts() {
    return earlierDoubts.with(clock.doubts().spans());
  }

  /** Logs the doubts if they have changed. */
  @Override
  public void tick() {
    clock
        .agreedMillisSince(termStartNanos)
        .ifPresent(millis -> earlierDoubts = earlierDoubts.closedAt(millis));
    ClockDoubts doubts = doubts();
    if (summary.getFormat() >= ClockDoubts.LEVEL && !doubts.equals(loggedDoubts)) {
      loggedDoubts = doubts;
      log.accept(
          DataCommand.newBuilder()
              .setSetClockDoubts(SetClockDoubts.newBuilder().addAllDoubts(doubts.spans())));
    }
  }

  /** The volume with what another shard must know of its dates. */
  public Volume sendWith(Volume volume) {
    Volume marked = anchors().sendWith(volume);
    return summary.getFormat() < ClockDoubts.LEVEL ? marked : doubts().sendWith(marked);
  }

  /** Gives the volume to log next, for one that another shard has sent. */
  public Volume receive(Volume sent) {
    anchor(clock.now().latestMillis());
    return DateAnchors.receive(sent, last.getSteadyMillis());
  }

  private long expectedDateMillis() {
    return steadyMillis() + DateAnchors.offset(last);
  }

  private void anchor(long dateMillis) {
    last = DateAnchors.anchor(steadyMillis(), dateMillis);
    log.accept(DataCommand.newBuilder().setDateAnchor(last));
  }

  /**
   * No two anchors in the log share a steady time, so each is clearly before or after an arrival.
   */
  private long steadyMillis() {
    long counted = startMillis + (loop.nanoTime() - startNanos) / 1_000_000;
    return Math.max(counted, last.getSteadyMillis() + 1);
  }

  private List<DateAnchor> applied() {
    return summary.getDateAnchorsList();
  }
}
