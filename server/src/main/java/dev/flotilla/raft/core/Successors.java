package dev.flotilla.raft.core;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.flotilla.raft.log.Memberships;
import java.util.Comparator;

/**
 * Deals the shards that a node leads among their followers, each of which stands first for its own
 * if the node is lost. One that took them all would have twice its load, and would wake all of
 * their databases alone. See journal/losing-a-host.md.
 */
public final class Successors {
  private final Multiset<String> dealt = HashMultiset.create();

  /** If this node leads the shard, it names the fit voter that has been dealt the fewest. */
  public void deal(Raft shard) {
    if (shard.role() instanceof Leader leader) {
      leader.firstSuccessor =
          leader.followers().stream()
              .filter(it -> Memberships.isVoter(shard.log.membership(), it.follower()))
              .min(
                  Comparator.comparing((Progress it) -> it.isSilent() || it.isBehind())
                      .thenComparingInt(it -> dealt.count(it.follower())))
              .map(Progress::follower)
              .orElse("");
      dealt.add(leader.firstSuccessor);
    } else if (shard.isPreferredLeader()) {
      // So that the deal stands while the node hands its shards over one by one.
      dealt.add(shard.role().leader());
    }
  }
}
