package dev.flotilla.routing;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Changes;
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
import java.util.OptionalLong;

/** Compares what hosts report with the catalog, and gives their shards the entries they missed. */
final class HeartbeatReceiver {
  private static final int MAX_ENTRIES = 1_000;

  private final CatalogLog log;
  private final Inspector inspector;
  private final Counter heartbeats;
  private final Counter mismatches;

  HeartbeatReceiver(NodeContext context, CatalogLog log, Inspector inspector) {
    this.inspector = inspector;
    this.log = log;
    this.heartbeats = context.metrics().counter("flotilla.routing.heartbeats");
    this.mismatches = context.metrics().counter("flotilla.routing.digest.mismatches");
  }

  Entries entries(EntriesQuery query) {
    return Entries.newBuilder()
        .addAllEntries(log.entriesOf(query.getShard(), query.getAfter(), MAX_ENTRIES))
        .setDelivered(log.map().delivered())
        .build();
  }

  HeartbeatReply receive(String host, Heartbeat heartbeat) {
    heartbeats.increment();
    HeartbeatReply.Builder reply = HeartbeatReply.newBuilder().setDelivered(log.map().delivered());
    for (ShardDigest reported : heartbeat.getShardsList()) {
      int room = MAX_ENTRIES - reply.getMissedCount();
      List<Entry> missed = log.entriesOf(reported.getShard(), reported.getCursor(), room);
      reply.addAllMissed(missed);
      OptionalLong expected = digestAt(reported, missed);
      if (expected.equals(OptionalLong.of(reported.getDigest()))) {
        inspector.onMatch(reported.getShard());
      } else if (expected.isPresent()) {
        mismatches.increment();
        inspector.onMismatch(reported.getShard(), host);
        reply.addMismatched(reported.getShard());
      }
    }
    Entry numbers = log.map().shardNumbers();
    if (numbers != null) {
      reply.addAllAbandoned(numbers.getShardNumbers().getAbandonedList());
    }
    return reply.build();
  }

  /**
   * Takes the catalog's digest back to the shard's cursor by undoing the missed entries. There is
   * no verdict unless they are exactly the entries between the two.
   */
  private OptionalLong digestAt(ShardDigest reported, List<Entry> missed) {
    ShardTally tally = log.tallies().of(reported.getShard());
    long cursor = tally.getLast();
    long digest = tally.getDigest();
    for (Entry entry : missed.reversed()) {
      // What a repeat stands for may have been trimmed, so it cannot be undone.
      if (entry.getSequence() != cursor || entry.getRepeat()) {
        return OptionalLong.empty();
      }
      cursor = entry.getPreviousInShard();
      digest ^= Changes.digestChange(entry);
    }
    return cursor == reported.getCursor() ? OptionalLong.of(digest) : OptionalLong.empty();
  }
}
