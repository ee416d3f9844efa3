package dev.flotilla.object.cache;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.pages.Page;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CacheBalanceTest {
  private static final long MIB = 1 << 20;

  private final Queue<Runnable> background = new ArrayDeque<>();
  private long bytesPerPage = Page.BYTES;
  private long pages;
  private long connections;
  private final CacheBalance balance =
      new CacheBalance(
          320 * MIB,
          () -> bytesPerPage,
          bytes -> pages = bytes / MIB,
          bytes -> CompletableFuture.runAsync(() -> connections = bytes / MIB, background::add));

  @Test
  void connectionsHaveWhatTheDatabasesCannotFill() {
    lend(512);
    assertSettlesAt(272, 240);
    grow(700);
    assertSettlesAt(392, 120);
    grow(5_000);
    assertSettlesAt(512, 0);
    grow(-5_700);
    assertSettlesAt(272, 240);
  }

  @Test
  void pagesRepayALoanAtOnceAndGetTheirOwnBackOnceConnectionsHaveClosed() {
    lend(512);
    assertSettlesAt(272, 240);
    lend(0);
    assertThat(pages + connections).isZero();
    assertSettlesAt(0, 0);
  }

  @Test
  void pagesCountByTheRoomThatTheyTakeInTheCache() {
    lend(512);
    bytesPerPage = Page.BYTES / 5;
    grow(2_000);
    assertSettlesAt(272, 240);
    bytesPerPage = Page.BYTES / 2;
    balance.review();
    assertSettlesAt(512, 0);
  }

  @Test
  void aSizeThatWaversMovesNothing() {
    lend(512);
    grow(713);
    assertSettlesAt(432, 80);
    grow(-2);
    grow(2);
    assertThat(background).isEmpty();
  }

  @Test
  void aCacheThatBorrowsNothingKeepsItsSize() {
    grow(1);
    assertSettlesAt(0, 0);
  }

  private void lend(long mib) {
    balance.onLent(mib * MIB);
  }

  private void grow(long mib) {
    balance.addPages(mib * MIB / Page.BYTES);
  }

  private void assertSettlesAt(long pagesMib, long connectionsMib) {
    while (!background.isEmpty()) {
      background.remove().run();
    }
    assertThat(pages).isEqualTo(pagesMib);
    assertThat(connections).isEqualTo(connectionsMib);
  }
}
