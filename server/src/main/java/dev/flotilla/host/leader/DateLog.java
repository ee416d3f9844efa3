package dev.flotilla.host.leader;

import static dev.flotilla.pages.VolumeState.isBehind;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DateMarks;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.pages.DateMark;
import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a shard's steady clock for one term, and logs {@link DateMarks}. The log shows how early a
 * commit may be dated before it has that commit, so no host has to remember what its clock did.
 */
public final class DateLog {
  private final Loop loop;
  private final SummaryOrBuilder summary;
  private final Supplier<CommitTime> time;
  private final Consumer<DateMark> log;
  private final long startNanos;
  private final long startMillis;

  /** The last mark in the log, which may not be applied yet. */
  private DateMark last;

  /**
   * {@code markedNanos} is when this replica applied the last mark, or else opened. Only the time
   * since then is sure to have passed.
   */
  public DateLog(
      Loop loop,
      SummaryOrBuilder summary,
      Supplier<CommitTime> time,
      Consumer<DateMark> log,
      long markedNanos) {
    this.loop = loop;
    this.summary = summary;
    this.time = time;
    this.log = log;
    this.last = applied().isEmpty() ? DateMark.getDefaultInstance() : applied().getLast();
    this.startNanos = markedNanos;
    this.startMillis = last.getSteadyMillis();
  }

  /** The marks for every commit that has been applied, as of now. */
  public DateMarks marks() {
    return DateMarks.at(steadyMillis(), applied());
  }

  /**
   * Call it before a commit is logged. A date that is earlier than the marks allow would make the
   * commit seem old. A later one does no harm, so a jump ahead can wait for the sweep.
   */
  public void beforeLogging(CommitEntry commit) {
    if (!commit.hasMore() && isBehind(commit.timeMillis(), expectedDateMillis())) {
      mark(commit.timeMillis());
    }
  }

  /** Logs a mark if the clocks have jumped ahead, or if the last mark is as old as the interval. */
  public void markIfDue(long intervalMillis) {
    long date = time.get().latestMillis();
    if (steadyMillis() - last.getSteadyMillis() >= intervalMillis
        || isBehind(expectedDateMillis(), date)) {
      mark(date);
    }
  }

  /** Gives the volume to log next, for one that another shard has sent. */
  public Volume receive(Volume sent) {
    mark(time.get().latestMillis());
    return DateMarks.receive(sent, last.getSteadyMillis());
  }

  private long expectedDateMillis() {
    return steadyMillis() + DateMarks.offset(last);
  }

  private void mark(long dateMillis) {
    last = DateMarks.mark(steadyMillis(), dateMillis);
    log.accept(last);
  }

  /** No two marks in the log share a steady time, so each is clearly before or after an arrival. */
  private long steadyMillis() {
    long counted = startMillis + (loop.nanoTime() - startNanos) / 1_000_000;
    return Math.max(counted, last.getSteadyMillis() + 1);
  }

  private List<DateMark> applied() {
    return summary.getDateMarksList();
  }
}
