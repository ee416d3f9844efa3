package dev.flotilla.host.query;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.read.HotDatabases;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.ObjectInfo;
import java.util.concurrent.CompletableFuture;

/** What a leader says of a database to those who manage it. No object wakes for that. */
public record Descriptions(String node, ShardLeader leader, HotDatabases hot) {
  public CompletableFuture<ObjectInfo> at(Route route) {
    return leader.readLatest(() -> info(leader.state().records.require(route)));
  }

  public CompletableFuture<ObjectInfo> named(long account, String name) {
    return leader.readLatest(() -> info(leader.state().records.named(account, name)));
  }

  private ObjectInfo info(ObjectRecord record) {
    return ObjectInfo.newBuilder()
        .setDatabase(record.getDatabase())
        .setUsage(leader.unlogged(sequenceOf(record)).addedTo(ObjectRecords.usage(record)))
        .setLeader(node)
        .putAllReadsByCopy(hot.readsByCopy(sequenceOf(record)))
        .addAllReplicas(leader.replicas())
        .setHistoryFromMillis(record.getVolume().getFloor().getTimeMillis())
        .build();
  }
}
