package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.control.Finalized;
import dev.flotilla.wire.control.Overridden;
import dev.flotilla.wire.control.OverrideShard;
import dev.flotilla.wire.control.RehomeRegion;
import dev.flotilla.wire.control.Rehomed;
import dev.flotilla.wire.placer.ClockReading;
import dev.flotilla.wire.placer.DiskReport;
import dev.flotilla.wire.placer.FleetNodes;
import dev.flotilla.wire.placer.HandedStreams;
import dev.flotilla.wire.placer.HostPoll;
import dev.flotilla.wire.placer.SiteSummary;

/** The calls that keep track of the fleet's nodes. */
public final class FleetCalls {
  /** The sequencer adds a node, gives it a new address, or starts or ends its drain. */
  public static final OrderMethod<NodeRecord, NodeRecord> PUT_NODE =
      new OrderMethod<>(140, "control.put_node", NodeRecord.parser(), NodeRecord.parser());

  /** The sequencer forgets the node of this name, which must be drained. It can be repeated. */
  public static final OrderMethod<NodeRecord, Empty> REMOVE_NODE =
      new OrderMethod<>(141, "control.remove_node", NodeRecord.parser(), Empty.parser());

  /** Any host answers for itself and for the others that the call names. */
  public static final Method<HostPoll, SiteSummary> POLL_HOSTS =
      new Method<>(390, "host.roll_call", Lane.REQUEST, HostPoll.parser(), SiteSummary.parser());

  /** The member that is called takes these streams up, if it becomes the leader in a moment. */
  public static final Method<HandedStreams, Empty> HAND_OFF_STREAMS =
      new Method<>(391, "host.bequeath", Lane.REQUEST, HandedStreams.parser(), Empty.parser());

  /**
   * The sequencer lets a leaderless shard go on from the best copy in reach, or founds it anew if
   * no member has one. It answers once that is decided, and leaves a shard with a leader alone.
   */
  public static final OrderMethod<OverrideShard, Overridden> OVERRIDE =
      new OrderMethod<>(142, "control.override", OverrideShard.parser(), Overridden.parser());

  /** The sequencer gives the shards of a lost region new members. It can be repeated. */
  public static final OrderMethod<RehomeRegion, Rehomed> REHOME =
      new OrderMethod<>(753, "control.rehome", RehomeRegion.parser(), Rehomed.parser());

  /** The sequencer raises the fleet to the newest level that any node runs. It can be repeated. */
  public static final OrderMethod<Empty, Finalized> FINALIZE =
      new OrderMethod<>(148, "control.finalize", Empty.parser(), Finalized.parser());

  /** The sequencer names the fleet's nodes, with no call to the central store. */
  public static final Method<Empty, FleetNodes> NODES =
      new Method<>(143, "control.nodes", Lane.REQUEST, Empty.parser(), FleetNodes.parser());

  /**
   * A control node names at least the nodes that it has added itself, with or without the central
   * store. So the answers of all of them together are as good as the sequencer's.
   */
  public static final Method<Empty, FleetNodes> WITNESSED_NODES =
      new Method<>(
          149, "control.witnessed_nodes", Lane.REQUEST, Empty.parser(), FleetNodes.parser());

  /** The published records that a control node has, which may not be the latest. */
  public static final Method<Empty, FleetNodes> KNOWN_NODES =
      new Method<>(542, "control.known_nodes", Lane.REQUEST, Empty.parser(), FleetNodes.parser());

  /** One-way, from a host whose disk is short of room, or has just stopped being so. */
  public static final Method<DiskReport, Empty> DISK =
      new Method<>(397, "host.disk", Lane.REQUEST, DiskReport.parser(), Empty.parser());

  /** The time by which the host would let history expire. */
  public static final Method<Empty, ClockReading> CLOCK =
      new Method<>(396, "host.clock", Lane.REQUEST, Empty.parser(), ClockReading.parser());

  private FleetCalls() {}
}
