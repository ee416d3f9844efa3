package dev.flotilla.edge.http;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Bridge;
import dev.flotilla.runtime.Pieces;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets a connection use what belongs to the loop at the far end of a bridge. */
public final class Bridged {
  private Bridged() {}

  /** Runs {@code respond} there, and the rest of its body too if that is streamed. */
  public static CompletableFuture<Response> response(
      Bridge bridge, Supplier<CompletableFuture<Response>> respond) {
    return bridge
        .call(() ->
            respond
                .get()
                .thenApply(response -> response.mapRest(rest -> new FarPieces(bridge, rest))))
        .thenApply(Response::finish);
  }

  /** The sink is not told what length to expect. */
  public static Service.Handler handler(Bridge bridge, Service.Handler far) {
    return new Service.Handler(far.maxBodyBytes(), new FarSink(bridge, far.sink()));
  }

  private record FarSink(Bridge bridge, Service.Sink far) implements Service.Sink {
    @Override
    public CompletableFuture<?> write(ByteString piece) {
      return bridge.call(() -> far.write(piece));
    }

    @Override
    public CompletableFuture<Response> end() {
      return response(bridge, far::end);
    }

    @Override
    public void abort() {
      bridge.send(far::abort);
    }
  }

  private static final class FarPieces implements Pieces {
    private final Bridge bridge;
    private final Pieces far;
    private final int keptBytes;

    /** Written on the far loop, before the piece that it follows crosses back. */
    private boolean more;

    FarPieces(Bridge bridge, Pieces far) {
      this.bridge = bridge;
      this.far = far;
      this.more = far.hasNext();
      this.keptBytes = far.keptBytes();
    }

    @Override
    public int keptBytes() {
      return keptBytes;
    }

    @Override
    public boolean hasNext() {
      return more;
    }

    @Override
    public CompletableFuture<byte[]> next() {
      return bridge.call(() -> far.next().whenComplete((_, _) -> more = far.hasNext()));
    }

    @Override
    public void close() {
      bridge.send(far::close);
    }
  }
}
