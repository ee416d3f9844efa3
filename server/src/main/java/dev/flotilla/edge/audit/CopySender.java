package dev.flotilla.edge.audit;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.Caller;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Gives each of this edge's entries to one other edge, so that they outlast this one's disk. */
final class CopySender {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int ENTRIES_AT_ONCE = 500;

  private final NodeContext context;
  private final Map<Caller, Ring> rings;

  /** The number of the last entry of each ring that has a copy. */
  private final Map<Caller, Long> copied = new EnumMap<>(Caller.class);

  private boolean isSending;

  /** How many in a row have failed. Any edge will do, since a reader asks them all. */
  private int failures;

  CopySender(NodeContext context, Map<Caller, Ring> rings) {
    this.context = context;
    this.rings = rings;
    for (Caller caller : rings.keySet()) {
      byte[] saved = context.store().get(Space.AUDIT, key(caller));
      copied.put(caller, saved == null ? 0 : Longs.fromByteArray(saved));
    }
  }

  void send() {
    List<String> others = isSending ? List.of() : others();
    if (others.isEmpty()) {
      return;
    }
    Map<Caller, Ring.Run> runs =
        Maps.toMap(
            rings.keySet(),
            it ->
                requireNonNull(rings.get(it)).after(copied.getOrDefault(it, 0L), ENTRIES_AT_ONCE));
    AuditPage.Builder page = AuditPage.newBuilder();
    runs.values().forEach(run -> page.addAllEntries(run.entries()));
    if (page.getEntriesCount() == 0) {
      failures = 0;
      return;
    }
    String keeper = others.get(failures % others.size());
    isSending = true;
    Futures.on(
        context.loop(),
        context.network().call(keeper, NodeCalls.AUDIT_COPY, page.build(), TIMEOUT),
        _ -> {
          runs.forEach(this::onCopied);
          sendNext();
        },
        _ -> {
          failures++;
          context.loop().schedule(PAUSE, this::sendNext);
        });
  }

  /** It goes to the disk with the next sync. An older one only repeats some copies. */
  private void onCopied(Caller caller, Ring.Run run) {
    if (!run.entries().isEmpty()) {
      copied.put(caller, run.through());
      byte[] number = Longs.toByteArray(run.through());
      context.store().write(new Batch().put(Space.AUDIT, key(caller), number));
    }
  }

  private static byte[] key(Caller caller) {
    return new Key().int32(AuditLog.COPIED).int32(caller.getNumber()).bytes();
  }

  private void sendNext() {
    isSending = false;
    send();
  }

  /** Those of other sites first, from the next name on, so that the copies spread evenly. */
  private List<String> others() {
    String self = context.name();
    Topology topology = context.topology();
    return topology.active(Role.EDGE).stream()
        .map(Topology.Node::name)
        .filter(name -> !name.equals(self))
        .sorted(
            comparing((String name) -> topology.sharesSite(name, self))
                .thenComparing(name -> name.compareTo(self) < 0)
                .thenComparing(name -> name))
        .toList();
  }
}
