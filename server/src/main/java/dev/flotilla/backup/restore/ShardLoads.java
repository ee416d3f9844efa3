package dev.flotilla.backup.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.raft.Replicas;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.backup.LoadBackup;
import dev.flotilla.wire.backup.Loading;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The backups that a host is loading, each on a thread of its own. Use it on the loop only. */
public final class ShardLoads {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLoads.class);

  private record Running(Restoration target, ShardLoad load, CompletableFuture<Void> end) {}

  private final NodeContext context;
  private final Replicas replicas;
  private final List<ShardLoad.Origin> origins = new ArrayList<>();
  private final Threads threads;
  private final Path tempDir;
  private final Map<Integer, Running> running = new HashMap<>();

  public ShardLoads(
      NodeContext context,
      Replicas replicas,
      @Nullable Backup own,
      @Nullable Ancestor ancestor,
      Threads threads,
      Path tempDir) {
    this.tempDir = tempDir;
    this.context = context;
    this.replicas = replicas;
    this.threads = threads;
    if (own != null) {
      origins.add(new ShardLoad.Origin(() -> own.patient(threads), CatalogCut.NONE));
    }
    addOrigins(ancestor);
  }

  private void addOrigins(@Nullable Ancestor ancestor) {
    if (ancestor != null) {
      origins.add(
          new ShardLoad.Origin(() -> ancestor.backup().open(ancestor.id()), ancestor.cut()));
      addOrigins(ancestor.earlier());
    }
  }

  public void start() {
    context.network().serve(BackupCalls.LOAD, (_, order) -> completedFuture(load(order)));
  }

  private Loading load(LoadBackup order) {
    int shard = order.getShard();
    if (origins.isEmpty() && !order.getIfAny()) {
      throw Code.BAD_REQUEST.because("the fleet file of " + context.name() + " names no backup");
    }
    running.values().removeIf(it -> !it.target().isUndisturbed());
    Running it = running.computeIfAbsent(shard, _ -> begin(order));
    if (it.end().isCompletedExceptionally()) {
      running.remove(shard);
      throw Code.CONFLICT.because(
          "shard %s cannot be restored: %s"
              .formatted(shard, Failure.of(it.end().exceptionNow()).getMessage()));
    }
    if (it.load().progress().getAbsent()) {
      running.remove(shard);
    }
    return it.load().progress();
  }

  private Running begin(LoadBackup order) {
    int shard = order.getShard();
    Restoration target = replicas.restore(shard);
    LOG.warn("Loading shard {} from its backup", shard);
    ShardLoad load = new ShardLoad(context, order, target, threads, tempDir);
    return new Running(target, load, CompletableFuture.runAsync(() -> load.run(origins), threads));
  }
}
