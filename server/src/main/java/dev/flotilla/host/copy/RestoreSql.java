package dev.flotilla.host.copy;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.sqlite.Sqlite;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets a restore or a pull use SQLite. Call it on the loop, where its futures complete. */
public record RestoreSql(NodeContext context, TurnRunners threads, Supplier<Sqlite> library) {
  /** {@code tenant} names its database, if that is on this shard. */
  public <T> CompletableFuture<T> run(Tenant tenant, BiFunction<Sqlite, ScratchMemory, T> work) {
    return run(tenant, work, CompletableFuture::completedFuture);
  }

  /** The same, for a result that keeps the work's memory until {@code use} has ended. */
  <T, R> CompletableFuture<R> run(
      Tenant tenant,
      BiFunction<Sqlite, ScratchMemory, T> work,
      Function<T, CompletableFuture<R>> use) {
    ScratchMemory memory = new ScratchMemory(context.heap(), tenant);
    return CompletableFuture.supplyAsync(
            () -> context.memoryGuard().runFor(tenant, () -> work.apply(library.get(), memory)),
            threads.of(Tenant.of(tenant.account())))
        .whenCompleteAsync((_, _) -> {}, context.loop())
        .thenCompose(use)
        .whenComplete((_, _) -> memory.close());
  }
}
