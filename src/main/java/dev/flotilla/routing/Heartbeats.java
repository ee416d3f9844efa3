package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Tallies;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.ShardTally;
import dev.flotilla.wire.routing.Entries;
import dev.flotilla.wire.routing.EntriesQuery;
import dev.flotilla.wire.routing.Heartbeat;
import dev.flotilla.wire.routing.HeartbeatReply;
import dev.flotilla.wire.routing.ShardDigest;
import io.micrometer.core.instrument.Counter;
import java.util.List;

/** Compares what hosts report with the catalog, and gives their shards the entries they missed. */
final class Heartbeats {
  private static final int MAX_ENTRIES = 1_000;

  private final CatalogLog log;
  private final Counter heartbeats;
  private final Counter mismatches;

  Heartbeats(NodeContext context, CatalogLog log) {
    this.log = log;
    this.heartbeats = context.metrics().counter("flotilla.routing.heartbeats");
    this.mismatches = context.metrics().counter("flotilla.routing.digest.mismatches");
  }

  Entries entries(EntriesQuery query) {
    return Entries.newBuilder()
        .addAllEntries(log.entriesOf(query.getShard(), query.getAfter(), MAX_ENTRIES))
        .build();
  }

  HeartbeatReply receive(Heartbeat heartbeat) {
    heartbeats.increment();
    HeartbeatReply.Builder reply = HeartbeatReply.newBuilder();
    for (ShardDigest reported : heartbeat.getShardsList()) {
      int room = MAX_ENTRIES - reply.getMissedCount();
      List<Entry> missed = log.entriesOf(reported.getShard(), reported.getCursor(), room);
      reply.addAllMissed(missed);
      if (differs(reported, missed)) {
        mismatches.increment();
        reply.addMismatched(reported.getShard());
      }
    }
    return reply.build();
  }

  /**
   * Takes the catalog's digest back to the shard's cursor by undoing the missed entries. There is
   * no verdict unless they are exactly the entries between the two.
   */
  private boolean differs(ShardDigest reported, List<Entry> missed) {
    ShardTally tally = log.tallies().of(reported.getShard());
    long cursor = tally.getLast();
    long digest = tally.getDigest();
    for (Entry entry : missed.reversed()) {
      if (entry.getSequence() != cursor) {
        return false;
      }
      cursor = entry.getPreviousInShard();
      digest ^= Tallies.digestChange(entry);
    }
    return cursor == reported.getCursor() && digest != reported.getDigest();
  }
}
