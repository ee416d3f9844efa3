package dev.flotilla.edge.query;

import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import java.util.concurrent.CompletableFuture;

/** Makes a future of one pipeline. It completes in a task, so what follows may start another. */
public final class FutureAnswer implements QueryListener {
  public final CompletableFuture<Queries.Result> result = new CompletableFuture<>();
  private final Loop loop;

  public FutureAnswer(Loop loop) {
    this.loop = loop;
  }

  @Override
  public void onAnswer(Route database, String servedBy, Buffer answer) {
    Queries.Result taken = new Queries.Result(database, servedBy, answer.take());
    loop.execute(() -> result.complete(taken));
  }

  @Override
  public void onFailure(Failure failure) {
    loop.execute(() -> result.completeExceptionally(failure));
  }
}
