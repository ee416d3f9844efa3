package dev.flotilla.catalog;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.NodeRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The catalog's entries about nodes, voters and the level. It passes on what is published to the
 * node's roster and level.
 */
public final class FleetMap {
  private final NodeContext context;
  private final Tail tail;
  private final Map<String, Entry> nodes = new HashMap<>();
  private final TreeMap<Long, NodeRecord> bySequence = new TreeMap<>();
  private @Nullable Entry publishedVoters;
  private @Nullable Entry publishedLevel;

  FleetMap(NodeContext context, Tail tail) {
    this.context = context;
    this.tail = tail;
  }

  /** The last entry about a node, published or not. */
  public @Nullable Entry node(String name) {
    return tail.latest(CatalogKeys.node(name), nodes.get(name));
  }

  /** The published records that are newer than {@code sequence}, oldest first. */
  public Collection<NodeRecord> nodesSince(long sequence) {
    return bySequence.tailMap(sequence, false).values();
  }

  /** The last entry about voters, published or not. A new fleet has none. */
  public @Nullable Entry voters() {
    return tail.latest(CatalogKeys.VOTERS, publishedVoters);
  }

  /** The last entry about the fleet's level, published or not. */
  public @Nullable Entry level() {
    return tail.latest(CatalogKeys.LEVEL, publishedLevel);
  }

  /** Until the first sequencer has recorded them, the voters are those of the fleet file. */
  public Quorums quorums() {
    Entry latest = voters();
    return latest == null
        ? new Quorums(List.of(Quorums.among(context.topology().with(Role.ROUTING))))
        : Quorums.of(latest.getVoters(), /* published= */ latest.equals(publishedVoters));
  }

  /** Whether a replica votes, or may be made a voter by the next entry about voters. */
  public boolean mayVote(String replica) {
    Entry latest = voters();
    return latest == null
        || latest.getVoters().getNomineesList().contains(replica)
        || quorums().isVoter(replica);
  }

  void remember(Entry published) {
    if (published.hasVoters()) {
      publishedVoters = published;
    } else if (published.hasLevel()) {
      publishedLevel = published;
      context.level().raise(published.getLevel());
    } else if (published.hasNode()) {
      Entry earlier = nodes.put(published.getNode().getName(), published);
      if (earlier != null) {
        bySequence.remove(earlier.getSequence());
      }
      bySequence.put(published.getSequence(), published.getNode());
      context.roster().adopt(published.getNode());
    }
  }

  void clear() {
    nodes.clear();
    bySequence.clear();
    publishedVoters = null;
    publishedLevel = null;
  }
}
