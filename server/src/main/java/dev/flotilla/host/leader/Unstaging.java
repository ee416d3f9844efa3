package dev.flotilla.host.leader;

import dev.flotilla.host.state.ShardState;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.Volumes;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Unstage;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A commit's first part removes what an unfinished one has left, which may be millions of records,
 * and would stall the loop of every replica. So the database's commits wait here, in order, while
 * most of that is removed in steps.
 */
final class Unstaging {
  private final ShardState state;
  private final BooleanSupplier hasEnded;
  private final Function<DataCommand.Builder, CompletableFuture<Void>> propose;
  private final Function<CommitEntry, CompletableFuture<Void>> log;

  /** By the sequence number of the database's create, the turns of the parts that wait. */
  private final Map<Long, Queue<CompletableFuture<Void>>> waiting = new HashMap<>();

  Unstaging(
      ShardState state,
      BooleanSupplier hasEnded,
      Function<DataCommand.Builder, CompletableFuture<Void>> propose,
      Function<CommitEntry, CompletableFuture<Void>> log) {
    this.state = state;
    this.hasEnded = hasEnded;
    this.propose = propose;
    this.log = log;
  }

  CompletableFuture<Void> replicate(CommitEntry part) {
    Queue<CompletableFuture<Void>> turns = waiting.isEmpty() ? null : waiting.get(part.layer());
    if (turns == null && !wouldRemoveMany(part)) {
      return log.apply(part);
    }
    CompletableFuture<Void> turn = new CompletableFuture<>();
    CompletableFuture<Void> logged = turn.thenCompose(_ -> log.apply(part));
    waiting.computeIfAbsent(part.layer(), _ -> new ArrayDeque<>()).add(turn);
    if (turns == null) {
      makeWayFor(part);
    }
    return logged;
  }

  private void makeWayFor(CommitEntry first) {
    Unstage step =
        Unstage.newBuilder().setSequence(first.layer()).setVersion(first.version()).build();
    Futures.whileTrue(
            () -> wouldRemoveMany(first),
            () -> propose.apply(DataCommand.newBuilder().setUnstage(step)))
        .whenComplete((_, _) -> letGo(first.layer()));
  }

  private void letGo(long sequence) {
    Queue<CompletableFuture<Void>> turns = waiting.getOrDefault(sequence, new ArrayDeque<>());
    while (!turns.isEmpty()) {
      turns.remove().complete(null);
    }
    waiting.remove(sequence);
  }

  private boolean wouldRemoveMany(CommitEntry part) {
    return part.part() == 0
        && !hasEnded.getAsBoolean()
        && state.stagedParts(part.layer(), part.version()) > Volumes.PARTS_REMOVED_AT_ONCE;
  }
}
