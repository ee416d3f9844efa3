package dev.flotilla.host.copy;

import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sqlite.Sqlite;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Lets a restore or a pull use SQLite. Call it on the loop, where its futures complete. */
public record RestoreSql(Loop loop, TurnRunners threads, Supplier<Sqlite> library) {
  public <T> CompletableFuture<T> run(long account, Function<Sqlite, T> work) {
    return CompletableFuture.supplyAsync(
            () -> work.apply(library.get()), threads.of(Tenant.of(account)))
        .whenCompleteAsync((_, _) -> {}, loop);
  }
}
