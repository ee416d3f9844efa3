package dev.flotilla.host;

import dev.flotilla.protocol.QueryCall;

/** A leader's part in the moves to and from its shard. {@link MoveState} is what they log. */
final class Moves {
  final Turnstile turnstile;
  final Departures departures;
  final Arrivals arrivals;

  private final Leadership leadership;

  Moves(Services services, DataShard shard, Leadership leadership) {
    this.leadership = leadership;
    this.turnstile = new Turnstile(services.context().loop());
    this.departures = new Departures(services.context(), shard, leadership, turnstile);
    this.arrivals = new Arrivals(services, shard, leadership, turnstile);
  }

  /** Whether a query must wait for a cut-over. One that a cut-over waits for does not. */
  boolean holds(QueryCall call) {
    long sequence = call.route.getSequence();
    return turnstile.isClosed(sequence)
        && leadership.awake(sequence).filter(it -> it.isInTransaction(call.baton)).isEmpty();
  }

  void tick() {
    turnstile.tick();
    departures.tick();
    arrivals.tick();
  }

  void stop() {
    arrivals.stop();
    turnstile.openAll();
  }
}
