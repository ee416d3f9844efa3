package dev.flotilla.host;

import dev.flotilla.protocol.QueryCall;

/** A leader's part in the moves to and from its shard. {@code MoveState} is what they log. */
final class Moves {
  final CutOverGate gate;
  final OutgoingMoves outgoing;
  final IncomingMoves incoming;

  private final Leadership leadership;

  Moves(Services services, DataShard shard, Leadership leadership) {
    this.leadership = leadership;
    this.gate = new CutOverGate(services.context().loop());
    this.outgoing = new OutgoingMoves(services.context(), shard, leadership, gate);
    this.incoming = new IncomingMoves(services, shard, leadership, gate);
  }

  /** Whether a query must wait for a cut-over. One that a cut-over waits for does not. */
  boolean holds(QueryCall call) {
    long sequence = call.route.getSequence();
    return gate.isClosed(sequence)
        && leadership.awake(sequence).filter(it -> it.isInTransaction(call.baton)).isEmpty();
  }

  void tick() {
    gate.tick();
    outgoing.tick();
    incoming.tick();
  }

  void stop() {
    incoming.stop();
    gate.openAll();
  }
}
