package dev.flotilla.consensus;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Batch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Carries out what the cores have decided, once for each turn of the loop: one write and one fsync
 * for all shards, one envelope for each peer, and then a slice of applying.
 */
final class Turns {
  private record Written(Member member, long term, long index) {}

  private final NodeContext context;
  private final int applyBytes;
  private final long startNanos;
  private final Set<Member> awake = new LinkedHashSet<>();

  /** Members with work left over. They wait until the loop has looked at its sockets. */
  private final Set<Member> unfinished = new LinkedHashSet<>();

  Turns(NodeContext context, Tuning tuning) {
    this.context = context;
    this.applyBytes = tuning.applyBytes();
    this.startNanos = context.loop().nanoTime();
  }

  /** The cores' time. It starts at 0, so it can be compared without fear of overflow. */
  long now() {
    return context.loop().nanoTime() - startNanos;
  }

  void wake(Member member) {
    if (awake.isEmpty()) {
      context.loop().execute(this::run);
    }
    awake.add(member);
  }

  /** Completes once the members that are awake now have been written and synced. */
  CompletableFuture<Void> nextSync() {
    return CompletableFuture.supplyAsync(context.store()::sync, context.loop())
        .thenCompose(synced -> synced);
  }

  private void run() {
    List<Member> members = new ArrayList<>(awake);
    awake.clear();
    writeAndSend(members);
    int busy = 0;
    for (Member member : members) {
      busy += member.hasBacklog() ? 1 : 0;
    }
    for (Member member : members) {
      boolean hadBacklog = member.hasBacklog();
      member.apply(Math.max(1, applyBytes / Math.max(1, busy)));
      if (member.hasBacklog()
          || (member.raft.role() instanceof Leader leader
              && (leader.canSendMore() || (hadBacklog && leader.isHandingOver())))) {
        continueLater(member);
      }
    }
  }

  private void writeAndSend(List<Member> members) {
    Batch batch = new Batch();
    Outbox early = new Outbox();
    Outbox late = new Outbox();
    List<Written> written = new ArrayList<>();
    for (Member member : members) {
      Raft raft = member.raft;
      int changes = batch.changes().size();
      raft.drain(batch, early::add, late::add);
      if (batch.changes().size() > changes && !(raft.role() instanceof Follower)) {
        written.add(new Written(member, raft.term(), raft.log.lastIndex()));
      }
    }
    // A leader's entries travel while its own disk works.
    early.send(context.network());
    if (!batch.isEmpty()) {
      context.store().write(batch);
    }
    if (!written.isEmpty() || !late.isEmpty()) {
      Futures.on(context.loop(), context.store().sync(), _ -> onSynced(written, late));
    }
  }

  private void onSynced(List<Written> written, Outbox late) {
    late.send(context.network());
    for (Written each : written) {
      each.member.raft.onSynced(each.term, each.index, now());
      each.member.settle();
    }
  }

  private void continueLater(Member member) {
    if (unfinished.isEmpty()) {
      context
          .loop()
          .schedule(
              Duration.ZERO,
              () -> {
                unfinished.forEach(this::wake);
                unfinished.clear();
              });
    }
    unfinished.add(member);
  }
}
