package dev.flotilla.transfer;

import dev.flotilla.wire.catalog.Route;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes calls to one database, which may move to another shard in the middle of a transfer. */
public interface Whereabouts {
  <T> CompletableFuture<T> call(Function<Route, CompletableFuture<T>> attempt);
}
