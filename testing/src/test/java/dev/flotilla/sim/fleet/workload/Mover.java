package dev.flotilla.sim.fleet.workload;

import static dev.flotilla.sim.fleet.judge.Check.EXPECTED_ERRORS;

import dev.flotilla.fleet.Shards;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.Client;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.wire.catalog.Placement;
import java.util.List;

/** An operator who moves databases to shards at random. */
final class Mover {
  private final Fleet fleet;
  private final Client client;

  Mover(Fleet fleet, Client client) {
    this.fleet = fleet;
    this.client = client;
  }

  /** Some moves go to one of two shards, so that databases come back to where they have been. */
  void move(Name name) {
    Machine edge = fleet.anyEdge();
    List<Integer> shards =
        fleet.edge(edge).shards().directory().known().stream()
            .map(Placement::getShard)
            .filter(shard -> !Shards.isLedger(shard))
            .toList();
    if (shards.isEmpty()) {
      return;
    }
    var random = fleet.world().random();
    int shard =
        shards.get(
            random.nextInt(random.nextBoolean() ? shards.size() : Math.min(2, shards.size())));
    client
        .change(
            edge,
            "move " + name + " to " + shard,
            (it, deadline) ->
                it.management().databases().move(name.tenant.claims, name.text, shard, deadline))
        .thenAccept(reply -> {
          if (reply.is(Code.NOT_FOUND)) {
            name.onDenied(reply);
          } else if (reply.ok()) {
            var database = reply.value();
            var last = database.hasMovingTo() ? database.getMovingTo() : database.getRoute();
            EXPECTED_ERRORS.require(last.getShard() == shard, "%s gave %s", reply, database);
          }
        });
  }
}
