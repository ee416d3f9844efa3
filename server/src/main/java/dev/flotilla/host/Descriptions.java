package dev.flotilla.host;

import static dev.flotilla.host.state.ObjectRecords.sequenceOf;

import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.shard.ObjectInfo;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/** What a leader says of a database to those who manage it. No object wakes for that. */
record Descriptions(String leader, DataShard shard, LongUnaryOperator unloggedRowsRead) {
  CompletableFuture<ObjectInfo> at(Route route) {
    return shard.readLatest(() -> info(shard.state.records.require(route)));
  }

  CompletableFuture<ObjectInfo> named(long account, String name) {
    return shard.readLatest(() -> info(shard.state.records.named(account, name)));
  }

  private ObjectInfo info(ObjectRecord record) {
    return ObjectInfo.newBuilder()
        .setDatabase(record.getDatabase())
        .setUsage(
            ObjectRecords.usage(record).toBuilder()
                .setRowsRead(
                    record.getRowsRead() + unloggedRowsRead.applyAsLong(sequenceOf(record))))
        .setLeader(leader)
        .addAllReplicas(shard.replica().members())
        .setHistoryFromMillis(record.getVolume().getFloor().getTimeMillis())
        .build();
  }
}
