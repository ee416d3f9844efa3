package dev.flotilla.protocol;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.SleepWatch;
import dev.flotilla.wire.order.Moment;

/**
 * This process's monotonic clock, with {@link SleepWatch its sleeps} added, for times that go to
 * another node and come back.
 */
public final class OwnClock {
  private final NodeContext context;

  /** Tells this clock from any other. It is drawn at its first use. */
  private long id;

  private SleepWatch lastRead;
  private long sleptNanos;

  public OwnClock(NodeContext context) {
    this.context = context;
    this.lastRead = SleepWatch.start(context.loop());
  }

  public long nanos() {
    SleepWatch now = SleepWatch.start(context.loop());
    sleptNanos += lastRead.sleptNanos();
    lastRead = now;
    return now.nanos() + sleptNanos;
  }

  public Moment now() {
    if (id == 0) {
      id = context.random().nextLong() | 1;
    }
    return Moment.newBuilder().setClock(id).setNanos(nanos()).build();
  }

  /** False for a moment of another node, or from before a restart. */
  public boolean owns(Moment moment) {
    return id != 0 && moment.getClock() == id;
  }
}
