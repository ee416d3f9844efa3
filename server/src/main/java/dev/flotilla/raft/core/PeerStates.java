package dev.flotilla.raft.core;

import dev.flotilla.wire.raft.Membership;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Which other members had a state when this process last heard from them. That is current for the
 * member that has committed with this one what a third lacks, since the third cannot have led
 * since.
 */
final class PeerStates {
  private final Map<String, Boolean> hasState = new HashMap<>();

  void note(String peer, boolean isStateless) {
    hasState.put(peer, !isStateless);
  }

  /** Whether another voter is known to have a state. */
  boolean canSpare(String peer, Membership members) {
    return ofOthers(peer, members).contains(true);
  }

  /** Whether the other voters are known to have none. */
  boolean isLast(String peer, Membership members) {
    return !ofOthers(peer, members).isEmpty() && !canSpare(peer, members);
  }

  private List<Boolean> ofOthers(String peer, Membership members) {
    return members.getVotersList().stream()
        .filter(node -> !node.equals(peer))
        .map(hasState::get)
        .filter(Objects::nonNull)
        .toList();
  }
}
