package dev.flotilla.host;

import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.copy.RestoreDatabase;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The restores that a leader has under way, one for a database at most. */
final class Restores {
  private static final int MAX_RUNNING = 16;

  private final Services services;
  private final DataShard shard;
  private final Leadership leadership;

  /** By the sequence number of the database's create. */
  private final Map<Long, Restore> running = new HashMap<>();

  Restores(Services services, DataShard shard, Leadership leadership) {
    this.services = services;
    this.shard = shard;
    this.leadership = leadership;
  }

  /** A leader that has been deposed may not know the database, so it is confirmed first. */
  CompletableFuture<Void> run(RestoreDatabase request) {
    return leadership.confirmLeadership().thenCompose(_ -> start(request));
  }

  boolean holds(long sequence) {
    Restore restore = running.isEmpty() ? null : running.get(sequence);
    return restore != null && restore.isHolding();
  }

  void onCommit(CommitEntry part) {
    Restore restore = running.isEmpty() ? null : running.get(part.layer());
    if (restore != null) {
      restore.onCommit(part);
    }
  }

  private CompletableFuture<Void> start(RestoreDatabase request) {
    long sequence = request.getRoute().getSequence();
    if (running.containsKey(sequence)) {
      throw Code.CONFLICT.because("the database is already being restored");
    }
    if (running.size() >= MAX_RUNNING) {
      throw Code.OVERLOADED.because("the database's shard is running " + MAX_RUNNING + " restores");
    }
    Restore restore = new Restore(services, shard, leadership, request);
    running.put(sequence, restore);
    return restore.run().whenComplete((_, _) -> running.remove(sequence));
  }
}
