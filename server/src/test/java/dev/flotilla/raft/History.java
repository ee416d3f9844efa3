package dev.flotilla.raft;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the replicas of one shard have done, as no node can see it. It throws on a violation. */
public final class History {
  /** The digest of the state after each number of commands. */
  private final List<Long> digests = new ArrayList<>(List.of(0L));

  private final Map<Long, String> leaders = new HashMap<>();
  private long latestLedTerm;
  private int acknowledged;

  /** Every replica that has applied {@code count} commands has applied the same ones. */
  void onState(int count, long digest) {
    if (count == digests.size()) {
      digests.add(digest);
    }
    checkState(digests.get(count) == digest, "two replicas differ after %s commands", count);
  }

  /** A term has one leader. */
  void onElected(long term, String node) {
    checkState(leaders.computeIfAbsent(term, _ -> node).equals(node), "two lead term %s", term);
    latestLedTerm = Math.max(latestLedTerm, term);
  }

  void onAcknowledged(int count) {
    acknowledged = Math.max(acknowledged, count);
  }

  /** An operator has given up the commands after the first {@code count}. */
  public void forgetAfter(int count) {
    digests.subList(count + 1, digests.size()).clear();
    acknowledged = Math.min(acknowledged, count);
  }

  long latestLedTerm() {
    return latestLedTerm;
  }

  int acknowledged() {
    return acknowledged;
  }
}
