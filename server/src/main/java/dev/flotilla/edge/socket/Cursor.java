package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.hrana.CursorEntries;
import dev.flotilla.hrana.EncodedResult;
import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.runtime.Buffer;
import java.util.concurrent.CompletableFuture;

/** A batch's result, held at the edge and handed out as the client asks for it. */
final class Cursor {
  private static final int PAGE_BYTES = Budget.SMALL_BYTES / 2;

  private final Budget budget;
  private final long account;
  private final int stream;

  /** Completes once the batch has run and every earlier call has been answered. */
  private CompletableFuture<CursorEntries> entries;

  private int heldBytes;

  Cursor(Budget budget, long account, int stream, CompletableFuture<EncodedResult> result) {
    this.budget = budget;
    this.account = account;
    this.stream = stream;
    this.entries =
        result.thenApply(ran -> {
          budget.checkRoomForAnswer(account, ran.sizeBytes());
          heldBytes = ran.sizeBytes();
          budget.holdAnswer(account, heldBytes);
          return new CursorEntries(ran);
        });
  }

  long bytes() {
    return heldBytes;
  }

  int stream() {
    return stream;
  }

  CompletableFuture<ServerMessage> fetch(int requestId, long maxCount) {
    CompletableFuture<CursorEntries> turn = entries;
    CompletableFuture<ServerMessage> page = turn.thenApply(rest -> take(rest, requestId, maxCount));
    entries = page.thenCompose(_ -> turn);
    return page;
  }

  void close() {
    entries.whenComplete((_, _) -> budget.releaseAnswer(account, heldBytes));
  }

  private static ServerMessage take(CursorEntries rest, int requestId, long maxCount) {
    Buffer page = new Buffer();
    for (long count = 0; rest.hasNext() && count < maxCount && page.size() < PAGE_BYTES; count++) {
      rest.addNext(page);
    }
    return new ServerMessage.Fetched(requestId, page, !rest.hasNext());
  }
}
