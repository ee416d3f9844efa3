package dev.flotilla.edge.socket;

import dev.flotilla.edge.http.Budget;
import dev.flotilla.hrana.Cursors;
import dev.flotilla.hrana.ServerMessage;
import dev.flotilla.wire.hrana.CursorEntry;
import dev.flotilla.wire.hrana.StepList;
import dev.flotilla.wire.hrana.StreamResult;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A batch's result, held at the edge and handed out as the client asks for it. */
final class Cursor {
  private final Budget budget;
  private final int stream;

  /** Completes once the batch has run and every earlier call has been answered. */
  private CompletableFuture<Iterator<CursorEntry>> entries;

  private int heldBytes;

  Cursor(Budget budget, int stream, StepList batch, CompletableFuture<StreamResult> result) {
    this.budget = budget;
    this.stream = stream;
    this.entries =
        result.thenApply(ran -> {
          budget.checkRoomForAnswer(ran.getSerializedSize());
          heldBytes = ran.getSerializedSize();
          budget.hold(heldBytes);
          return Cursors.entries(batch, ran);
        });
  }

  long bytes() {
    return heldBytes;
  }

  int stream() {
    return stream;
  }

  CompletableFuture<ServerMessage> fetch(int requestId, long maxCount) {
    CompletableFuture<Iterator<CursorEntry>> turn = entries;
    CompletableFuture<ServerMessage> page = turn.thenApply(rest -> take(rest, requestId, maxCount));
    entries = page.thenCompose(_ -> turn);
    return page;
  }

  void close() {
    entries.whenComplete((_, _) -> budget.release(heldBytes));
  }

  private static ServerMessage take(Iterator<CursorEntry> rest, int requestId, long maxCount) {
    List<CursorEntry> page = new ArrayList<>();
    long bytes = 0;
    while (rest.hasNext() && page.size() < maxCount && bytes < Budget.SMALL_BYTES / 2) {
      page.add(rest.next());
      bytes += page.getLast().getSerializedSize();
    }
    return new ServerMessage.Fetched(requestId, page, !rest.hasNext());
  }
}
