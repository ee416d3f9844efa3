package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Gathers a body in memory. Bytes are charged as they arrive, so a mere claim reserves nothing. */
final class WholeBody implements Service.Sink {
  private final Budget budget;
  private final Function<ByteString, CompletableFuture<Response>> respond;
  private ByteString body = ByteString.EMPTY;

  WholeBody(Budget budget, Function<ByteString, CompletableFuture<Response>> respond) {
    this.budget = budget;
    this.respond = respond;
  }

  @Override
  public void expect(long lengthBytes) {
    budget.checkRoom(lengthBytes, lengthBytes);
  }

  @Override
  public CompletableFuture<?> write(ByteString piece) {
    budget.checkRoom((long) body.size() + piece.size(), piece.size());
    budget.hold(piece.size());
    body = body.concat(piece);
    return completedFuture(null);
  }

  @Override
  public CompletableFuture<Response> end() {
    return completedFuture(body).thenCompose(respond).whenComplete((_, _) -> release());
  }

  @Override
  public void abort() {
    release();
  }

  private void release() {
    budget.release(body.size());
    body = ByteString.EMPTY;
  }
}
