package dev.flotilla.fleet;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.NodeRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the fleet's nodes: its fleet file, corrected by the catalog's published
 * records. It keeps those on disk, so a restart with an old file forgets nothing. Use it on the
 * loop only.
 */
public final class Roster {
  private static final char TAG = 'N';

  private final Store store;
  private final Map<String, NodeRecord> records = new LinkedHashMap<>();
  private Consumer<NodeRecord> listener = _ -> {};

  /** Made when it is asked for, since a large fleet's records come a thousand at a time. */
  private @Nullable Topology topology;

  public Roster(Topology file, Store store) {
    this.store = store;
    file.records().forEach(record -> records.put(record.getName(), record));
    try (View.Scan scan = store.scanPrefix(Space.ROUTING, new Key().tag(TAG).bytes())) {
      while (scan.next()) {
        merge(Records.parse(NodeRecord.parser(), scan.value()));
      }
    }
  }

  public Topology topology() {
    if (topology == null) {
      topology = Topology.of(records.values());
    }
    return topology;
  }

  /** Whether two nodes are on one machine, as far as their addresses tell. */
  public boolean shareMachine(String one, String other) {
    String host = hostOf(one);
    return one.equals(other) || (!host.isEmpty() && host.equals(hostOf(other)));
  }

  private String hostOf(String node) {
    return records.getOrDefault(node, NodeRecord.getDefaultInstance()).getHost();
  }

  /** Shows {@code listener} every record now, and each later change. */
  public void watch(Consumer<NodeRecord> listener) {
    this.listener = this.listener.andThen(listener);
    records.values().forEach(listener);
  }

  /** Takes a published record, unless a later one is known. */
  public void adopt(NodeRecord published) {
    NodeRecord known = records.get(published.getName());
    if (known == null || known.getSequence() < published.getSequence()) {
      byte[] key = new Key().tag(TAG).text(published.getName()).bytes();
      store.write(new Batch().put(Space.ROUTING, key, published.toByteArray()));
      listener.accept(merge(published));
    }
  }

  /** A newer file's address stands, so that a fleet that has been stopped can move as a whole. */
  private NodeRecord merge(NodeRecord published) {
    topology = null;
    return records.merge(
        published.getName(),
        published,
        (known, _) ->
            known.getRevision() < published.getRevision()
                ? published
                : published.toBuilder()
                    .setHost(known.getHost())
                    .setPort(known.getPort())
                    .setRevision(known.getRevision())
                    .build());
  }
}
