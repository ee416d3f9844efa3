package dev.flotilla.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import org.junit.jupiter.api.Test;

class BytesCacheTest {
  private final BytesCache<String> cache = new BytesCache<>(8);

  @Test
  void entriesThatAreRemovedPushNoOtherOut() {
    cache.put(key(0), "live");

    for (int i = 1; i < 100; i++) {
      cache.put(key(i), "brief");
      cache.remove(BytesCache.hash(key(i)), "brief"::equals);
      assertThat(cache.get(key(i))).isNull();
    }

    assertThat(cache.get(key(0))).isEqualTo("live");
  }

  private static Buffer key(int number) {
    return Buffer.wrap(Ints.toByteArray(number));
  }
}
