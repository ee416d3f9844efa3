package dev.flotilla.edge.audit;

import static java.util.Comparator.comparing;

import com.google.common.collect.Iterables;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Gives each of this edge's entries to one other edge, so that they outlast this one's disk. */
final class CopySender {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int ENTRIES_AT_ONCE = 500;

  /** Entries beyond these get no copy. */
  private static final int MAX_WAITING = 20_000;

  private final NodeContext context;
  private final Deque<AuditEntry> waiting = new ArrayDeque<>();
  private boolean isSending;

  /** How many in a row have failed. Any edge will do, since a reader asks them all. */
  private int failures;

  CopySender(NodeContext context) {
    this.context = context;
  }

  void add(AuditEntry entry) {
    if (waiting.size() < MAX_WAITING) {
      waiting.add(entry);
    }
  }

  void send() {
    if (isSending || waiting.isEmpty()) {
      return;
    }
    List<String> others = others();
    if (others.isEmpty()) {
      waiting.clear();
      return;
    }
    AuditPage page =
        AuditPage.newBuilder().addAllEntries(Iterables.limit(waiting, ENTRIES_AT_ONCE)).build();
    String keeper = others.get(failures % others.size());
    isSending = true;
    Futures.on(
        context.loop(),
        context.network().call(keeper, NodeCalls.AUDIT_COPY, page, TIMEOUT),
        _ -> {
          page.getEntriesList().forEach(_ -> waiting.remove());
          failures = waiting.isEmpty() ? 0 : failures;
          sendNext();
        },
        _ -> {
          failures++;
          context.loop().schedule(PAUSE, this::sendNext);
        });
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
