package dev.flotilla.edge.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuditListTest {
  private static final List<Integer> LEDGER = List.of(1, 2);

  @Test
  void listEndsWhereBusyShardsPageDoes() {
    AuditList list =
        AuditList.merge(LEDGER, Map.of(1, page(true, 9, 7), 2, page(false, 8, 2)), 10, List.of());

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 8L, 7L);
    assertThat(list.more()).isTrue();
  }

  @Test
  void entriesOfOneTimeShareTheirPage() {
    AuditList list =
        AuditList.merge(LEDGER, Map.of(1, page(false, 9, 7), 2, page(false, 7, 2)), 2, List.of());

    assertThat(list.entries()).extracting(AuditEntry::getTimeMicros).containsExactly(9L, 7L, 7L);
    assertThat(list.more()).isTrue();
  }

  private static AuditPage page(boolean more, long... times) {
    AuditPage.Builder page = AuditPage.newBuilder().setMore(more);
    String edge = Arrays.toString(times);
    Arrays.stream(times)
        .forEach(time -> page.addEntriesBuilder().setTimeMicros(time).setEdge(edge));
    return page.build();
  }
}
