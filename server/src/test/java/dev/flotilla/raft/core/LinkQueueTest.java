package dev.flotilla.raft.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.raft.core.LinkQueue.Place;
import org.junit.jupiter.api.Test;

class LinkQueueTest {
  private static final int LARGE_BYTES = 800_000;

  private final LinkQueue link = new LinkQueue();

  @Test
  void aSmallEntryBehindOneThatHasNearlyArrivedDoesNotMakeTheLinkSeemWide() {
    assertThat(isFilledByAnotherAfterOneTook(/* millis= */ 640)).isTrue();
  }

  @Test
  void aWideLinkGetsAWideWindow() {
    assertThat(isFilledByAnotherAfterOneTook(/* millis= */ 40)).isFalse();
  }

  private boolean isFilledByAnotherAfterOneTook(long millis) {
    long end = MILLISECONDS.toNanos(millis);
    Place large = link.onSent(LARGE_BYTES, /* now= */ 0);
    Place small = link.onSent(100, end - MILLISECONDS.toNanos(30));
    link.onReceived(large, end, /* tripNanos= */ 0);
    link.onReceived(small, end, /* tripNanos= */ 0);
    link.onAdmitted(LARGE_BYTES, end);
    return link.isFull(end);
  }
}
