package dev.flotilla.raft.recovery;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.driver.StateReader;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.RaftKeys;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Shelf;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.raft.CopyPart;
import dev.flotilla.wire.raft.Position;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;

/** One try at writing a replica's state, and the log that follows it, to a {@link CopyFile}. */
final class CopySaving {
  private static final int PART_BYTES = 1 << 20;

  interface DiskWork {
    void run() throws IOException;
  }

  private final NodeContext context;
  private final Shelf shelf;
  private final Member member;
  private final Log log;
  private final Position last;
  private final String name;
  private OutputStream file = OutputStream.nullOutputStream();
  private boolean hasMoreKeys = true;
  private long nextIndex;

  CopySaving(NodeContext context, Member member, String name) {
    this.context = context;
    this.shelf = context.store().shelf();
    this.member = member;
    this.log = member.raft.log;
    this.last = log.last();
    this.name = name;
    this.nextIndex = log.applied() + 1;
  }

  /** The saving leaves nothing behind if it fails. */
  CompletableFuture<Void> run() {
    long bytes = context.store().tableBytes(Space.STATE, RaftKeys.state(member.shard()));
    if (bytes > context.store().room().spareBytes(DiskUse.ORDINARY)) {
      return CompletableFuture.failedFuture(noRoom());
    }
    StateReader state = member.reader();
    return offload(context, () -> file = CopyFile.writer(shelf.draft(name)))
        .thenCompose(_ -> Futures.whileTrue(this::hasMore, () -> writePart(state)))
        .thenCompose(_ -> offload(context, this::publish))
        .exceptionallyCompose(failure ->
            offload(context, this::abandon)
                .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .whenComplete((_, _) -> state.close());
  }

  static CompletableFuture<Void> offload(NodeContext context, DiskWork work) {
    return context
        .offload(() -> {
          try {
            work.run();
            return true;
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .thenRun(() -> {});
  }

  private boolean hasMore() {
    return hasMoreKeys || nextIndex <= last.getIndex();
  }

  private CompletableFuture<Void> writePart(StateReader state) {
    if (!context.store().room().allows(DiskUse.ORDINARY)) {
      return CompletableFuture.failedFuture(noRoom());
    }
    if (!log.last().equals(last) || log.base().getIndex() >= nextIndex) {
      return CompletableFuture.failedFuture(Code.CONFLICT.because("the copy was still changing"));
    }
    CopyPart.Builder part =
        CopyPart.newBuilder().setShard(member.shard()).setLevel(context.level().get());
    return (hasMoreKeys ? addKeys(state, part) : addEntries(part))
        .thenCompose(_ -> offload(context, () -> part.build().writeDelimitedTo(file)));
  }

  private CompletableFuture<Void> addKeys(StateReader state, CopyPart.Builder part) {
    return state
        .step(
            PART_BYTES, (key, value) -> part.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value)))
        .thenAccept(step -> hasMoreKeys = !step.isLast());
  }

  private CompletableFuture<Void> addEntries(CopyPart.Builder part) {
    part.setFirstIndex(nextIndex);
    log.read(nextIndex, last.getIndex(), PART_BYTES).forEach(it -> part.addEntries(it.bytes));
    nextIndex += part.getEntriesCount();
    return CompletableFuture.completedFuture(null);
  }

  private void publish() throws IOException {
    file.close();
    shelf.publish(name);
  }

  private void abandon() throws IOException {
    try (var _ = file) {
      shelf.delete(name);
    }
  }

  private static RuntimeException noRoom() {
    return Code.UNAVAILABLE.because("the disk lacks the room");
  }
}
