package dev.flotilla.sim.fleet;

import java.util.EnumSet;
import java.util.Set;

/** What {@link Nemesis} can do to a fleet. */
public enum Fault {
  CRASH,
  POWER_LOSS,
  /** A node hands its shards over, and then restarts. */
  PLANNED_RESTART,
  /** Every node, or about half of them, crashes or loses power in the same instant. */
  BLACKOUT,
  PAUSE,
  ISOLATE_NODE,
  ISOLATE_SITE,
  /** One region or two are cut off together. Only fleets of three or more regions have this. */
  ISOLATE_REGIONS,
  /**
   * A region is cut off for longer than a lease, and one of its nodes is suspended, with its clock.
   * Only runs with read regions have this.
   */
  STOPPED_CLOCK,
  /** Some single directions between nodes are cut, so partitions are one-way and not transitive. */
  CUT_LINKS,
  /** Two nodes are cut off from each other, and a third that both can reach restarts at once. */
  BRIDGE_RESTART,
  LOSS,
  DELAY,
  /** A node, such as an edge or a gateway, stands still for longer than a change may take. */
  LONG_PAUSE,
  /** Some changes lose their connection, and yet arrive seconds later. */
  LATE_ORDERS,
  CLOCK_JUMP,
  SLOW_DISK,
  SLOW_WORKERS,
  /** A full disk or a failed fsync, which stops the node. */
  FAILING_DISK,
  /** Also stands for a corrupt disk, which the store refuses to open. */
  EMPTY_DISK,
  OLD_DISK,
  /** Bits flip in page records, where only a page's own checksum or a scrub can notice. */
  DAMAGED_PAGES,
  /** One node lags, a second comes back old or empty, and meanwhile the third goes down. */
  OLD_DISK_ALONE,
  /**
   * Shards lose their leaders, an operator overrides some, and another fault waits for one of the
   * steps. Many are called off. None may lose a write, since the operator knows which disks are
   * whole.
   */
  OVERRIDE,

  CENTRE_CUT_OFF,
  /** With a standby, this makes two sequencers at once. */
  SEQUENCER_PAUSE,
  SEQUENCER_CRASH,
  STORE_DOWN,
  STORE_HUNG,
  STORE_SLOW,
  /** Calls fail at random, some after their commit. */
  STORE_FLAKY,
  STORE_OLD,
  STORE_EMPTY;

  /** These leave the sites healthy. */
  static final Set<Fault> CENTRAL = EnumSet.range(CENTRE_CUT_OFF, STORE_EMPTY);

  /** Most of these destroy synced data, which a smaller fleet is not sure to survive. */
  static final Set<Fault> NEED_THREE_SITES =
      EnumSet.of(EMPTY_DISK, OLD_DISK, DAMAGED_PAGES, OLD_DISK_ALONE, BRIDGE_RESTART);
}
