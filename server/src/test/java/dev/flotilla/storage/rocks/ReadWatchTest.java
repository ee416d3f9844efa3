package dev.flotilla.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadWatchTest {
  private final ReadWatch watch = new ReadWatch();

  @Test
  void oneReadThatHangsShowsAmongOthersThatEnd() {
    try (var _ = watch.begin()) {
      assertThat(watch.hasLingering()).isFalse();
      for (int look = 0; look < 5; look++) {
        watch.begin().close();
        assertThat(watch.hasLingering()).isTrue();
      }
    }
    assertThat(watch.hasLingering()).isFalse();
  }

  @Test
  void aNewReadAtEachLookDoesNotShow() {
    for (int look = 0; look < 5; look++) {
      try (var _ = watch.begin()) {
        assertThat(watch.hasLingering()).isFalse();
      }
    }
  }
}
