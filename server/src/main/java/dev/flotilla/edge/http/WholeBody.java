package dev.flotilla.edge.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.limits.Tenant;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Gathers a body in memory. Bytes are charged as they arrive, so a mere claim reserves nothing. */
final class WholeBody implements Service.Sink {
  private final Budget budget;
  private final Tenant tenant;
  private final BiFunction<ByteString, Runnable, CompletableFuture<Response>> respond;
  private final @Nullable Intake intake;
  private long declaredBytes;
  private long heldBytes;
  private ByteString start = ByteString.EMPTY;

  /** What follows the start of a body that is not small. */
  private @Nullable Blocks rest;

  WholeBody(
      Budget budget,
      @Nullable Intake intake,
      BiFunction<ByteString, Runnable, CompletableFuture<Response>> respond) {
    this.tenant = intake == null ? Budget.NOBODY : intake.tenant();
    this.budget = budget;
    this.intake = intake;
    this.respond = respond;
  }

  Tenant tenant() {
    return tenant;
  }

  int tokenBytes() {
    return intake == null ? 0 : intake.tokenBytes;
  }

  @Override
  public void expect(long lengthBytes) {
    budget.checkRoom(tenant, lengthBytes, lengthBytes);
    declaredBytes = lengthBytes;
  }

  @Override
  public CompletableFuture<?> write(ByteString piece) {
    budget.checkRoom(tenant, heldBytes + piece.size(), piece.size());
    budget.holdRequest(tenant, piece.size());
    heldBytes += piece.size();
    keep(piece);
    Duration pause = intake == null ? Duration.ZERO : intake.pauseAt(heldBytes, declaredBytes);
    return pause.isZero() ? completedFuture(null) : budget.after(pause);
  }

  private void keep(ByteString piece) {
    if (heldBytes <= Budget.SMALL_BYTES) {
      start = start.concat(piece);
      return;
    }
    if (rest == null) {
      rest = new Blocks();
    }
    rest.add(piece.asReadOnlyByteBuffer());
  }

  @Override
  public CompletableFuture<Response> end() {
    ByteString body = rest == null ? start : start.concat(rest.view());
    return completedFuture(body)
        .thenCompose(_ -> respond.apply(body, this::release))
        .whenComplete((_, _) -> release());
  }

  @Override
  public void abort() {
    release();
  }

  private void release() {
    budget.releaseRequest(tenant, heldBytes);
    heldBytes = 0;
    start = ByteString.EMPTY;
    if (rest != null) {
      rest.release();
      rest = null;
    }
  }
}
