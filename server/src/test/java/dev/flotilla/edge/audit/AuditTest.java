package dev.flotilla.edge.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.protocol.NodeCalls;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuditTest {
  private static final List<String> EDGES = List.of("a", "b");

  @Test
  void floodOfRefusalsTakesBoundedRoomAndPushesOutNothingElse() {
    World world = new World(1, Topologies.of("a"));
    NodeContext context = world.context("a");
    AuditLog log = new AuditLog(context);
    log.add(AuditEntry.newBuilder().setCaller(Caller.OPERATOR).setOrganization("acme"));
    for (int i = 0; i < 2 * AuditLog.OTHER_ENTRIES; i++) {
      log.add(AuditEntry.newBuilder().setCaller(Caller.DENIED));
    }

    AuditQuery query =
        AuditQuery.newBuilder()
            .setOrganization("acme")
            .setBeforeMicros(Long.MAX_VALUE)
            .setLimit(5)
            .build();
    AuditPage page =
        world.await(context.network().call("a", NodeCalls.AUDIT, query, Duration.ofSeconds(5)));

    assertThat(page.getEntriesList())
        .extracting(AuditEntry::getCaller)
        .containsExactly(Caller.OPERATOR);
    int stored = 0;
    try (View.Scan scan = context.store().scanPrefix(Space.AUDIT, new byte[] {0})) {
      while (scan.next()) {
        stored++;
      }
    }
    assertThat(stored).isEqualTo(AuditLog.OTHER_ENTRIES + 1);
  }

  @Test
  void listEndsWhereBusyEdgesPageDoes() {
    AuditList list =
        AuditList.merge(EDGES, Map.of("a", page(true, 9, 7), "b", page(false, 8, 2)), 10);

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 8L, 7L);
    assertThat(list.more()).isTrue();
  }

  @Test
  void entriesOfOneTimeShareTheirPage() {
    AuditList list =
        AuditList.merge(EDGES, Map.of("a", page(false, 9, 7), "b", page(false, 7, 2)), 2);

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 7L, 7L);
    assertThat(list.more()).isTrue();
  }

  private static AuditPage page(boolean more, long... times) {
    AuditPage.Builder page = AuditPage.newBuilder().setMore(more);
    Arrays.stream(times).forEach(time -> page.addEntriesBuilder().setTimeMicros(time));
    return page.build();
  }
}
