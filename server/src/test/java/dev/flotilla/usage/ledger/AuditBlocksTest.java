package dev.flotilla.usage.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Batch;
import dev.flotilla.wire.audit.AuditBlock;
import dev.flotilla.wire.audit.AuditEntry;
import dev.flotilla.wire.audit.AuditPage;
import dev.flotilla.wire.audit.AuditQuery;
import dev.flotilla.wire.audit.Caller;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class AuditBlocksTest {
  private final MemoryStore store = new MemoryStore();
  private final AuditBlocks blocks = new AuditBlocks(store, 1);
  private boolean inherited;

  @Test
  void floodOfRefusalsTakesBoundedRoomAndPushesOutNothingElse() {
    add(Caller.OPERATOR, "a", 1);
    String tenth = "x".repeat((int) AuditBlocks.OTHER_BYTES / 10);
    LongStream.rangeClosed(1, 25).forEach(time -> add(Caller.DENIED, tenth, time));

    List<Long> kept = new ArrayList<>();
    blocks.visit(Caller.DENIED, block -> kept.add(block.getOldestMicros()));
    assertThat(kept.reversed()).isEqualTo(LongStream.rangeClosed(16, 25).boxed().toList());
    assertThat(timesOn(page(Long.MAX_VALUE, 5))).containsExactly(1L);
  }

  @Test
  void inheritedBlocksStayUntilNewCallsHaveFilledTheRingAndThenGiveTheirRoomBack() {
    String tenth = "x".repeat((int) AuditBlocks.OTHER_BYTES / 10);
    inherited = true;
    LongStream.rangeClosed(1, 15).forEach(time -> add(Caller.OPERATOR, tenth, time));
    inherited = false;
    LongStream.rangeClosed(16, 24).forEach(time -> add(Caller.OPERATOR, tenth, time));
    assertThat(timesOn(page(Long.MAX_VALUE, 99))).hasSize(24);

    LongStream.rangeClosed(25, 45).forEach(time -> add(Caller.OPERATOR, tenth, time));
    assertThat(timesOn(page(Long.MAX_VALUE, 99)).reversed())
        .isEqualTo(LongStream.rangeClosed(36, 45).boxed().toList());
  }

  @Test
  void blocksThatComeLateOrTwiceAreListedOnceAndInOrder() {
    add(Caller.OPERATOR, "a", 9, 8);
    add(Caller.OPERATOR, "a", 9, 8);
    add(Caller.OPERATOR, "b", 1);
    add(Caller.OPERATOR, "c", 5, 4, 3, 2);

    assertThat(timesOn(page(Long.MAX_VALUE, 3))).containsExactly(9L, 8L, 5L);
    assertThat(page(5, 3).getMore()).isTrue();
    assertThat(timesOn(page(5, 4))).containsExactly(4L, 3L, 2L, 1L);
    assertThat(page(5, 4).getMore()).isFalse();
  }

  @Test
  void entriesOfOneTimeShareTheirPage() {
    add(Caller.OPERATOR, "a", 9, 7);
    add(Caller.OPERATOR, "b", 7, 2);

    assertThat(timesOn(page(Long.MAX_VALUE, 2))).containsExactly(9L, 7L, 7L);
  }

  private AuditPage page(long beforeMicros, int limit) {
    var query = AuditQuery.newBuilder().addCallers(Caller.OPERATOR);
    return AuditSearch.run(blocks, query.setBeforeMicros(beforeMicros).setLimit(limit).build());
  }

  private static List<Long> timesOn(AuditPage page) {
    return page.getEntriesList().stream().map(AuditEntry::getTimeMicros).toList();
  }

  private void add(Caller caller, String edge, long... newestFirst) {
    AuditPage.Builder entries = AuditPage.newBuilder();
    LongStream.of(newestFirst)
        .forEach(it -> entries.addEntriesBuilder().setEdge(edge).setTimeMicros(it));
    Batch batch = new Batch();
    blocks.add(
        AuditBlock.newBuilder()
            .setCaller(caller)
            .setInherited(inherited)
            .setEntries(entries.build().toByteString())
            .setNewestMicros(newestFirst[0])
            .setOldestMicros(newestFirst[newestFirst.length - 1])
            .build(),
        batch);
    store.write(batch);
  }
}
