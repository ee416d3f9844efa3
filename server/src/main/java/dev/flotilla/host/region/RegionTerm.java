package dev.flotilla.host.region;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.wire.catalog.Route;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * What a shard's databases with read regions share, for one term of its leader.
 *
 * @param openObject throws if a read of the database would now be held back or refused
 * @param lineage see {@link dev.flotilla.wire.read.CopyUpdate}
 */
public record RegionTerm(
    NodeContext context,
    ShardLeader leader,
    LastLeases lastLeases,
    Function<Route, DatabaseObject> openObject,
    LongSupplier lineage,
    int era) {}
