package dev.flotilla.raft.core;

import dev.flotilla.raft.log.Memberships;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lets large entries into a node's logs no faster than the links to a quorum carry them, so that
 * small entries find no long queue. Shards share those links, so their entries wait in one line.
 * See journal/pacing-large-writes.md.
 */
public final class Pacing {
  private record Turn(
      Raft raft, Leader leader, int bytes, long patienceNanos, CompletableFuture<Void> come) {}

  private final Map<String, LinkQueue> links = new HashMap<>();
  private final List<Turn> turns = new ArrayList<>();
  private long headSinceNanos;

  LinkQueue linkTo(String peer) {
    return links.computeIfAbsent(peer, _ -> new LinkQueue());
  }

  /**
   * Completes once the entry may be proposed, or the term has ended. It heads the line for at most
   * {@code patienceNanos}, since shards that do not need a link can keep it full. Act on it in a
   * later task.
   */
  public CompletableFuture<Void> turnFor(Raft raft, int bytes, long patienceNanos, long now) {
    CompletableFuture<Void> come = new CompletableFuture<>();
    if (raft.role() instanceof Leader leader) {
      if (turns.isEmpty()) {
        headSinceNanos = now;
      }
      turns.add(new Turn(raft, leader, bytes, patienceNanos, come));
      giveTurns(now);
    } else {
      come.complete(null);
    }
    return come;
  }

  public void giveTurns(long now) {
    if (turns.isEmpty()) {
      return;
    }
    for (Turn turn : turns) {
      if (!turn.come.isDone() && (turn.raft.role() != turn.leader || admit(turn, now))) {
        turn.come.complete(null);
      }
    }
    Turn head = turns.getFirst();
    if (head.come.isDone() || now - headSinceNanos >= head.patienceNanos) {
      head.come.complete(null);
      headSinceNanos = now;
    }
    turns.removeIf(turn -> turn.come.isDone());
  }

  private static boolean admit(Turn turn, long now) {
    List<String> ready = new ArrayList<>(List.of(turn.leader.leader()));
    List<Progress> paced = turn.leader.followers().stream().filter(Progress::isTakingLog).toList();
    paced.stream().filter(it -> !it.link.isFull(now)).map(Progress::follower).forEach(ready::add);
    if (ready.size() <= paced.size()
        && Memberships.reachedByQuorum(turn.raft.log.membership(), it -> ready.contains(it) ? 1 : 0)
            == 0) {
      return false;
    }
    paced.forEach(follower -> follower.link.onAdmitted(turn.bytes, now));
    return true;
  }
}
