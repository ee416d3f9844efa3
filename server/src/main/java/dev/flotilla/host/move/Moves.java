package dev.flotilla.host.move;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CutOverGate;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.move.IdleStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A leader's part in the moves to and from its shard. {@code MoveState} is what they log. */
public final class Moves {
  public final OutgoingMoves outgoing;
  public final IncomingMoves incoming;

  private final ShardLeader leader;
  private final CutOverGate gate;

  public Moves(NodeContext context, ShardClient shards, ShardLeader leader, CutOverGate gate) {
    this.leader = leader;
    this.gate = gate;
    this.outgoing = new OutgoingMoves(context, shards, leader, gate);
    this.incoming = new IncomingMoves(context, shards, leader, gate);
  }

  /** Whether a query must wait for a cut-over. One that a cut-over waits for does not. */
  public boolean holds(QueryCall call) {
    long sequence = call.route.getSequence();
    return gate.isClosed(sequence)
        && leader.awake(sequence).filter(it -> it.handOver().isInTransaction(call.baton)).isEmpty();
  }

  /** The idle streams that no object has, since their database is between two shards. */
  public Map<Route, List<IdleStream>> streamsUnderWay() {
    Map<Route, List<IdleStream>> streams = new LinkedHashMap<>();
    outgoing.listStreams(streams);
    incoming.listStreams(streams);
    return streams;
  }

  public void tick() {
    gate.tick();
    outgoing.tick();
    incoming.tick();
  }

  public void stop() {
    incoming.stop();
    gate.openAll();
  }
}
