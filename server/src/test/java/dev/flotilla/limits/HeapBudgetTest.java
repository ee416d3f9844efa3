package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.api.hrana.KnownEndpoints;
import dev.flotilla.edge.http.ConnectionLimit;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.operation.OperationCache;
import dev.flotilla.fleet.Limits;
import dev.flotilla.node.cpu.SqlWorkers;
import dev.flotilla.object.port.ObjectMemory;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.sql.pipeline.Sessions;
import dev.flotilla.storage.log.LogSizes;
import dev.flotilla.storage.log.LoggedStore;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every ceiling, and every free amount times its most holders, must fit in the heap together. */
class HeapBudgetTest {

  @Test
  void thePartsFitInTheHeap() {
    assertThat(Stream.of(HeapBudget.values()).mapToLong(HeapBudget::bytes).sum())
        .isLessThan(MemoryBudget.HEAP.bytes());
  }

  @ParameterizedTest
  @EnumSource
  void eachPartHasRoomForAllOfItsHolders(HeapBudget part) {
    long mostBytes =
        switch (part) {
          case POOL -> mostInPool(16 << 20);
          case RESERVE -> mostInPool(1 << 20) - HeapBudget.POOL.bytes();
          case CONNECTIONS -> ConnectionLimit.MAX_CONNECTIONS * ConnectionLimit.CONNECTION_BYTES;
          case WORKERS -> SqlWorkers.LEAST_THREADS * Sessions.FREE_STAGED_BYTES;
          case AWAKE_DATABASES -> ObjectMemory.OBJECTS.of(ObjectMemory.defaultBytes());
          case EDGE_CACHES ->
              KnownEndpoints.MAX_BYTES + OperationCache.MAX_BYTES + Locator.MAX_CACHED_BYTES;
          case LOGS ->
              Tuning.DEFAULT.cacheBytes()
                  + LoggedStore.MAX_UNSYNCED_BYTES
                  + LogSizes.forDisk(1L << 40, new Random(1)).backlogBytes();
          // These caches take their ceilings from the table.
          case TOKENS, INSIGHTS -> 0;
        };

    assertThat(mostBytes).isLessThanOrEqualTo(part.bytes());
  }

  /** One node may hold a request or an answer as host, on a link, as it arrives, and as edge. */
  @Test
  void oneAccountsLargestRequestAndAnswerFitInEveryChildAtOnce() {
    for (Limits limits :
        List.of(
            Limits.DEFAULT, new Limits(1, 256 << 20, 1, 256 << 20, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1))) {
      HeapPool heap = limits.newHeapPool();
      for (int i = 0; i < 6; i++) {
        FairPool child = heap.newChild(Integer.MAX_VALUE, FairShare.TWO_THIRDS);

        assertThat(child.draw(Tenant.of(1), limits.requestBytes() + limits.answerBytes())).isTrue();
      }
    }
  }

  /**
   * What any number of accounts can draw, each once, from a child that has no ceiling to speak of.
   */
  private static long mostInPool(long eachBytes) {
    HeapPool heap = Limits.DEFAULT.newHeapPool();
    FairPool child = heap.newChild(1L << 40, FairShare.TWO_THIRDS);
    for (int account = 1; account <= 10_000; account++) {
      var _ = child.draw(account, eachBytes);
    }
    return heap.total();
  }
}
