package dev.flotilla.edge.sync;

import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.Pieces;
import dev.flotilla.wire.sync.PulledHeader;
import dev.flotilla.wire.sync.PulledPage;
import dev.flotilla.wire.sync.Puller;
import dev.flotilla.wire.sync.SyncPlan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The answer to Turso's sync engine: protobuf messages, each after its length. */
public final class PulledPages extends PlannedPages {
  private static final int PROTOCOL_OF_PAGES = 1;

  public PulledPages(SyncPlan plan, Pieces pages) {
    super(plan, pages);
  }

  /** What comes before the pages, also if there are none. */
  public static byte[] header(SyncPlan plan) {
    // A page past the content's end comes anyway once the content has grown over it.
    Puller.Builder puller = plan.getPuller().toBuilder().clearPatched();
    plan.getPuller().getPatchedList().stream()
        .filter(it -> it <= plan.getPageCount())
        .forEach(puller::addPatched);
    return delimited(
        PulledHeader.newBuilder()
            .setRevision(new PulledRevision(plan.getContent(), puller.build()).format())
            .setPageCount(
                plan.getPuller().getPatchedList().stream().reduce(plan.getPageCount(), Math::max))
            .setRaw(PulledHeader.Raw.getDefaultInstance())
            .setProtocol(PROTOCOL_OF_PAGES)
            .build());
  }

  @Override
  void encode(int number, byte[] page, boolean isLast, Buffer out) {
    List<Integer> patched = plan.getPuller().getPatchedList();
    if (!patched.contains(number)) {
      put(number, page, out);
    }
    for (int at = 0; isLast && at < patched.size(); at++) {
      if (!plan.getPatch(at).isEmpty()) {
        put(patched.get(at), adapted(patched.get(at), plan.getPatch(at).toByteArray()), out);
      }
    }
  }

  private static void put(int number, byte[] page, Buffer out) {
    out.put(
        delimited(
            PulledPage.newBuilder()
                .setIndex(number - 1L)
                .setBytes(UnsafeByteOperations.unsafeWrap(page))
                .build()));
  }

  private static byte[] delimited(MessageLite message) {
    ByteArrayOutputStream bytes =
        new ByteArrayOutputStream(message.getSerializedSize() + Integer.BYTES);
    try {
      message.writeDelimitedTo(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
