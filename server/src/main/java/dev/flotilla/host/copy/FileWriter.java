package dev.flotilla.host.copy;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.FileCommit;
import java.util.concurrent.CompletableFuture;

/**
 * Puts a file into a shard's log, as the parts of one commit. The parts are encoded and proposed in
 * order, but none waits for an earlier one to be replicated.
 */
final class FileWriter {
  private final NodeContext context;
  private final ShardLeader leader;
  private final FileCommit commit;
  private final int pageCount;
  private int nextPage = 1;
  private CompletableFuture<?> lastProposed = completedFuture(null);

  FileWriter(NodeContext context, ShardLeader leader, FileCommit commit) {
    this.context = context;
    this.leader = leader;
    this.commit = commit;
    this.pageCount = commit.pagesLeft();
  }

  int nextPage() {
    return nextPage;
  }

  int pagesLeft() {
    return pageCount - nextPage + 1;
  }

  /**
   * Takes the next {@code count} pages, which may still be on their way, and replicates them. Gives
   * the bytes that they take in the log.
   */
  CompletableFuture<Integer> append(int count, CompletableFuture<ByteString> pages) {
    nextPage += count;
    CompletableFuture<CompletableFuture<Integer>> proposed =
        lastProposed
            .thenCompose(_ -> pages)
            .thenCompose(this::encode)
            .thenApply(
                part -> leader.replicate(part.command()).thenApply(_ -> part.command().size()));
    lastProposed = proposed;
    return proposed.thenCompose(replicated -> replicated);
  }

  private CompletableFuture<CommitEntry> encode(ByteString pages) {
    return leader
        .settled(leader.commitTime())
        .thenCompose(now -> context.offload(() -> commit.next(pages, now)));
  }
}
