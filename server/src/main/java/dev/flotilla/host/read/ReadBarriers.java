package dev.flotilla.host.read;

import dev.flotilla.object.port.ReadSource;
import dev.flotilla.protocol.QueryCall;
import dev.flotilla.runtime.Loop;
import dev.flotilla.shard.ShardClient;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Takes the reads of databases that this host does not lead to their copies. A copy is their
 * barrier, which those that come together share. It belongs to the node's loop.
 */
final class ReadBarriers {
  /** A read at its barrier. Whichever loop has it may change it. */
  static class Read {
    final QueryCall call;

    /** What it may run on, once it has passed. */
    ReadSource source = ReadSource.NONE;

    /** The read has run on a worker, and passes a second time. So it is not counted again. */
    boolean hasRun;

    Read(QueryCall call) {
      this.call = call;
    }
  }

  final ReadCopies copies;

  private final Loop loop;
  private final ShardClient shards;
  private final ReadHost host;

  ReadBarriers(Loop loop, ShardClient shards, ReadHost host, ReadCopies copies) {
    this.loop = loop;
    this.shards = shards;
    this.host = host;
    this.copies = copies;
  }

  /** Gives {@code next} each barrier's reads. Those that have not passed it have no source. */
  <R extends Read> void pass(List<R> arrivals, Consumer<List<R>> next) {
    loop.checkOwner();
    if (arrivals.size() == 1) {
      // Most turns of a loop that is not busy have one read, which is spared the grouping.
      pass(choose(arrivals.getFirst()), arrivals, next);
      return;
    }
    Map<ReadBarrier, List<R>> batches = new LinkedHashMap<>();
    for (R read : arrivals) {
      batches.computeIfAbsent(choose(read), _ -> new ArrayList<>()).add(read);
    }
    batches.forEach((barrier, batch) -> pass(barrier, batch, next));
  }

  private static <R extends Read> void pass(
      ReadBarrier barrier, List<R> batch, Consumer<List<R>> next) {
    barrier.pass(hasPassed -> {
      if (!hasPassed) {
        batch.forEach(read -> read.source = ReadSource.NONE);
      }
      next.accept(batch);
    });
  }

  private ReadBarrier choose(Read read) {
    QueryCall call = read.call;
    int shard = call.route.getShard();
    int era = Math.max(call.era, shards.directory().era(shard));
    // A leader whose object is not ready for lone reads needs no copy either.
    Copy copy = host.leaderHere(shard, era) == null ? copies.open(call.route, era) : null;
    if (copy == null) {
      return ReadBarrier.SHUT;
    }
    read.source = copy;
    if (!read.hasRun) {
      copy.count(call.edgeNode);
    }
    return copy;
  }
}
