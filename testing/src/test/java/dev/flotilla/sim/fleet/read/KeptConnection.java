package dev.flotilla.sim.fleet.read;

import dev.flotilla.edge.query.Access;
import dev.flotilla.edge.query.Queries;
import dev.flotilla.edge.query.QueryListener;
import dev.flotilla.edge.query.RoutedQuery;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Route;
import java.time.Duration;
import java.util.function.Supplier;

/** Sends one pipeline over and over with the same objects, as a client's connection does. */
final class KeptConnection implements QueryListener {
  private final Loop loop;
  private final Runnable send;

  KeptConnection(Loop loop, Queries queries, Access access, Supplier<Buffer> pipeline) {
    RoutedQuery query = new RoutedQuery(queries, this, loop, /* endsWithEdge= */ false);
    this.loop = loop;
    this.send =
        () -> {
          query.prepare(Queries.THE_EDGE, access, "", pipeline.get(), "");
          query.submit(loop.nanoTime());
        };
  }

  void start() {
    loop.schedule(Duration.ofMillis(5), send);
  }

  @Override
  public void onAnswer(Route database, String servedBy, Buffer answer) {
    start();
  }

  @Override
  public void onFailure(Failure failure) {
    throw new AssertionError(failure);
  }
}
