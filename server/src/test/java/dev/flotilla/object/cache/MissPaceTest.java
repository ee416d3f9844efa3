package dev.flotilla.object.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MissPaceTest {
  private final PageCache cache = new PageCache(4 << 20);
  private final MissPace pace = new MissPace();
  private final int tenthOfCache = cache.capacity() / 10;

  @Test
  void aDatabaseReadsAheadWhileItHasMoreOfTheLoadsThanItWouldOfTheCache() {
    assertThat(missAfter(0)).isFalse();
    assertThat(missAfter(5)).isFalse();
    assertThat(missAfter(5)).isTrue();
    assertThat(missAfter(15)).isTrue();
    assertThat(missAfter(15)).isFalse();
  }

  private boolean missAfter(int loads) {
    IntStream.range(0, loads).forEach(_ -> cache.onLoaded());
    return pace.onMiss(cache, tenthOfCache);
  }
}
