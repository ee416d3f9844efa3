package dev.flotilla.host.services;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.disk.DiskWatch;
import dev.flotilla.host.disk.Quarantine;
import dev.flotilla.host.history.CommitClock;
import dev.flotilla.host.history.HourClock;
import dev.flotilla.host.history.Retention;
import dev.flotilla.object.AwakeDatabases;
import dev.flotilla.object.port.UsageGate;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.usage.Meter;
import dev.flotilla.usage.Quotas;
import java.util.function.IntConsumer;
import java.util.function.IntSupplier;

/**
 * What a host's data shards share.
 *
 * @param hotReadsPerSecond see {@link dev.flotilla.host.read.HotDatabases#HOT_PER_SECOND}
 * @param cachedRecords how many records each may keep in memory
 * @param rebuild discards this node's copy of a shard, and fetches it again from a peer
 */
public record Services(
    NodeContext context,
    AwakeDatabases awake,
    RoutingClient routing,
    ShardClient shards,
    Quotas quotas,
    UsageGate usageGate,
    Meter meter,
    Retention retention,
    HourClock hourClock,
    CommitClock commitClock,
    DiskWatch disks,
    Quarantine quarantine,
    int hotReadsPerSecond,
    IntSupplier cachedRecords,
    IntConsumer rebuild) {}
