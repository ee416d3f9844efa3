package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.hrana.CursorEntries;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A batch's result, held at the edge and handed out as the client asks for it. */
final class Cursor {
  private static final int PAGE_BYTES = Budget.SMALL_BYTES / 2;

  private final Budget budget;
  private final Tenant tenant;
  private final int stream;
  private final Runnable onClosed;

  /** Completes once the batch has run and every earlier call has been answered. */
  private CompletableFuture<CursorEntries> entries;

  private final Supplier<CompletableFuture<?>> checkAccess;

  /** Whether a check of access has yet to start, and so can serve the next fetch too. */
  private boolean checkIsDue;

  private boolean hasRun;
  private int heldBytes;

  /** {@code besideBytes} gives what its socket keeps apart from this. */
  Cursor(
      Budget budget,
      Tenant tenant,
      int stream,
      CompletableFuture<EncodedResult> result,
      LongSupplier besideBytes,
      Supplier<CompletableFuture<?>> checkAccess,
      Runnable onClosed) {
    this.onClosed = onClosed;
    this.checkAccess = checkAccess;
    this.budget = budget;
    this.tenant = tenant;
    this.stream = stream;

    this.entries =
        result.thenApply(ran -> {
          hasRun = true;
          budget.checkRoomForAnswer(tenant, ran.sizeBytes(), besideBytes.getAsLong());
          heldBytes = ran.sizeBytes();
          budget.holdAnswer(tenant, heldBytes);
          return new CursorEntries(ran.compact());
        });
  }

  long bytes() {
    return heldBytes;
  }

  boolean hasRun() {
    return hasRun;
  }

  int stream() {
    return stream;
  }

  /**
   * It is a request like any other, so it fails once the token or the database is gone. One that
   * comes while the batch runs shares the check of that.
   */
  CompletableFuture<ServerMessage> fetch(int requestId, long maxCount) {
    if (hasRun && !checkIsDue) {
      checkIsDue = true;
      entries =
          entries.thenCompose(rest -> {
            checkIsDue = false;
            return checkAccess
                .get()
                .handle((_, thrown) -> {
                  if (thrown != null) {
                    throw refusal(Failure.of(thrown));
                  }
                  return rest;
                });
          });
    }
    CompletableFuture<CursorEntries> turn = entries;
    CompletableFuture<ServerMessage> page = turn.thenApply(rest -> take(rest, requestId, maxCount));
    entries = page.thenCompose(_ -> turn);
    return page;
  }

  void close() {
    entries.whenComplete((_, _) -> {
      budget.releaseAnswer(tenant, heldBytes);
      onClosed.run();
    });
  }

  /** A client would take 429 or 503 to mean that its batch had not run. */
  private static Failure refusal(Failure cause) {
    return switch (cause.code().forClients()) {
      case OVERLOADED, UNAVAILABLE ->
          Failure.Code.OUTCOME_UNKNOWN.because(
              "the statements ran, but the token could not be checked for their results: "
                  + cause.getMessage());
      default -> cause;
    };
  }

  private static ServerMessage take(CursorEntries rest, int requestId, long maxCount) {
    Buffer page = new Buffer();
    for (long count = 0; rest.hasNext() && count < maxCount && page.size() < PAGE_BYTES; count++) {
      rest.addNext(page);
    }
    return new ServerMessage.Fetched(requestId, page, !rest.hasNext());
  }
}
