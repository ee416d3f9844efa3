package dev.flotilla.host.query;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.ObjectInfo;
import java.util.concurrent.CompletableFuture;

/** What a leader says of a database to those who manage it. No object wakes for that. */
record Descriptions(String node, ShardLeader leader, HotDatabases hot, Billing billing) {
  static void serve(Network network, LocalLeaders<Descriptions> descriptions) {
    network.serve(
        ShardCalls.DESCRIBE, (_, route) -> descriptions.afterCutOver(route, it -> it.at(route)));
    network.serve(
        ShardCalls.FIND_BY_NAME,
        (_, find) -> descriptions.of(find.getShard()).named(find.getAccount(), find.getName()));
  }

  private CompletableFuture<ObjectInfo> at(Route route) {
    if (leader.replica().isUnsure() && leader.objects().isBehind(route.getSequence())) {
      // It cannot tell a create that it has lost from one that was never published.
      throw Code.UNAVAILABLE.because(
          "the shard cannot tell of this database until the centre is back");
    }
    return leader.readLatest(() -> info(leader.state().records.require(route)));
  }

  private CompletableFuture<ObjectInfo> named(long account, String name) {
    return leader.readLatest(() -> info(leader.state().records.named(account, name)));
  }

  private ObjectInfo info(ObjectRecord record) {
    return ObjectInfo.newBuilder()
        .setDatabase(record.getDatabase())
        .setUsage(billing.unlogged(sequenceOf(record)).addedTo(ObjectRecords.usage(record)))
        .setLeader(node)
        .putAllReadsByCopy(hot.readsByCopy(sequenceOf(record)))
        .addAllReplicas(leader.replicas())
        .setHistoryFromMillis(record.getVolume().getFloor().getTimeMillis())
        .build();
  }
}
