package dev.flotilla.edge.manage;

import dev.flotilla.edge.Edge;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.wire.control.RehomeRegion;
import dev.flotilla.wire.control.Rehomed;
import java.util.concurrent.CompletableFuture;

/** Orders that go straight to the sequencer, for fleets that have no backup to check first. */
public final class Orders {
  private Orders() {}

  public static CompletableFuture<Rehomed> rehome(Edge edge, String region, String to) {
    return new SequencerClient(edge.context(), edge.shards().directory())
        .call(
            FleetCalls.REHOME,
            RehomeRegion.newBuilder().setRegion(region).setTo(to).build(),
            new Deadline(edge.context().loop()));
  }
}
