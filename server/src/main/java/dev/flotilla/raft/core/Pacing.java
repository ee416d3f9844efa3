package dev.flotilla.raft.core;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.flotilla.raft.log.Memberships;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets large entries into a node's logs no faster than the links carry them, so that followers keep
 * up and small entries find no long queue. Shards share those links, so their entries wait in one
 * line. See journal/pacing-large-writes.md.
 */
public final class Pacing {
  /** A smaller entry builds no long queue, so it waits only while it has time to spare. */
  private static final int BULKY_BYTES = 32 << 10;

  /** Other shards can keep a quorum's link full, so the first in line goes after this long. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(1);

  private record Turn(
      Raft raft, Leader leader, int bytes, BooleanSupplier hasTime, CompletableFuture<Void> come) {}

  private final Map<String, LinkQueue> links = new HashMap<>();
  private final List<Turn> turns = new ArrayList<>();

  /** The first of those that have no time to spare, and find a quorum's links full. */
  private @Nullable Turn head;

  private long headSinceNanos;

  LinkQueue linkTo(String peer) {
    return links.computeIfAbsent(peer, _ -> new LinkQueue());
  }

  /** See {@link dev.flotilla.raft.driver.Replica#turnForLarge}. */
  public CompletableFuture<Void> turnFor(Raft raft, int bytes, BooleanSupplier hasTime, long now) {
    CompletableFuture<Void> come = new CompletableFuture<>();
    if (raft.role() instanceof Leader leader && (bytes >= BULKY_BYTES || hasTime.getAsBoolean())) {
      turns.add(new Turn(raft, leader, bytes, hasTime, come));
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
    Turn firstStuck = null;
    for (Turn turn : turns) {
      if (turn.come.isDone() || turn.raft.role() != turn.leader) {
        turn.come.complete(null);
      } else if (turn.hasTime.getAsBoolean() && !turn.leader.handover().isUnderWayOrPrepared()) {
        if (paced(turn).stream().noneMatch(it -> it.link.isOutrun(now))
            && hasQuorumRoom(turn, now)) {
          admit(turn, now);
        }
      } else if (turn.bytes < BULKY_BYTES
          || hasQuorumRoom(turn, now)
          || (turn.equals(head) && now - headSinceNanos >= PATIENCE_NANOS)) {
        admit(turn, now);
      } else if (firstStuck == null) {
        firstStuck = turn;
      }
    }
    headSinceNanos = Objects.equals(head, firstStuck) ? headSinceNanos : now;
    head = firstStuck;
    turns.removeIf(turn -> turn.come.isDone());
  }

  private static List<Progress> paced(Turn turn) {
    return turn.leader.followers().stream().filter(Progress::isTakingLog).toList();
  }

  private static boolean hasQuorumRoom(Turn turn, long now) {
    List<String> ready = new ArrayList<>(List.of(turn.leader.leader()));
    List<Progress> paced = paced(turn);
    paced.stream().filter(it -> !it.link.isFull(now)).map(Progress::follower).forEach(ready::add);
    return ready.size() > paced.size()
        || Memberships.reachedByQuorum(turn.raft.log.membership(), it -> ready.contains(it) ? 1 : 0)
            == 1;
  }

  private static void admit(Turn turn, long now) {
    paced(turn).forEach(follower -> follower.link.onAdmitted(turn.bytes, now));
    turn.come.complete(null);
  }
}
