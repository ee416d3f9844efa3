package dev.flotilla.consensus;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.raft.LogEntry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The callers that wait on one term of leadership. */
final class Tenure {
  private record Held(ByteString command, CompletableFuture<Void> result) {}

  /** Waits until the applied index, or the lease, has passed {@code mark}. */
  private record Waiter(long mark, CompletableFuture<Void> result) {}

  private final Leader leader;

  /** Proposals that are kept out of the log during a hand-over, so that they can be resent. */
  private final Deque<Held> held = new ArrayDeque<>();

  private final Deque<Waiter> proposals = new ArrayDeque<>();
  private final Deque<Waiter> reads = new ArrayDeque<>();

  Tenure(Leader leader) {
    this.leader = leader;
  }

  Leader leader() {
    return leader;
  }

  CompletableFuture<Void> propose(ByteString command) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    held.add(new Held(command, result));
    appendHeld();
    return result;
  }

  boolean hasLease(long now) {
    return now < leader.leaseEnd() && reads.isEmpty();
  }

  CompletableFuture<Void> confirm(long now) {
    if (hasLease(now)) {
      return completedFuture(null);
    }
    reads.add(new Waiter(now, new CompletableFuture<>()));
    return reads.getLast().result;
  }

  /** Acts on a lease that has been renewed, or a hand-over that has been given up. */
  void resume() {
    appendHeld();
    while (!reads.isEmpty() && reads.getFirst().mark < leader.leaseEnd()) {
      reads.removeFirst().result.complete(null);
    }
  }

  void onApplied(long index) {
    if (!proposals.isEmpty() && proposals.getFirst().mark == index) {
      proposals.removeFirst().result.complete(null);
    }
  }

  void end(Failure notLeader) {
    Failure unknown =
        Code.OUTCOME_UNKNOWN.because("the shard changed its leader before the write was confirmed");
    proposals.forEach(proposal -> proposal.result.completeExceptionally(unknown));
    held.forEach(proposal -> proposal.result.completeExceptionally(notLeader));
    reads.forEach(read -> read.result.completeExceptionally(notLeader));
  }

  private void appendHeld() {
    while (!held.isEmpty() && !leader.isHandingOver()) {
      Held proposal = held.removeFirst();
      long index = leader.append(LogEntry.newBuilder().setCommand(proposal.command));
      proposals.add(new Waiter(index, proposal.result));
    }
  }
}
