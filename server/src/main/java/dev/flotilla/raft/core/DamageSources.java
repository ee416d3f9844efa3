package dev.flotilla.raft.core;

import com.google.common.collect.ImmutableSet;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * Whose damage a copy of a shard may share: its own node's, and that of each node through which it
 * has come by snapshot since a scrub last found it right. Most records have no checksum of their
 * own, so copies that share a node prove nothing by agreeing.
 */
public record DamageSources(ImmutableSet<String> nodes) {
  public static DamageSources of(String node, List<String> sources) {
    return new DamageSources(ImmutableSet.<String>builder().add(node).addAll(sources).build());
  }

  public static boolean areAnyTwoUnrelated(Collection<DamageSources> copies) {
    return copies.stream()
        .anyMatch(
            one -> copies.stream().anyMatch(other -> Collections.disjoint(one.nodes, other.nodes)));
  }
}
