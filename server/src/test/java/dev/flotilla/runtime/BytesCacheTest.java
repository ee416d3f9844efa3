package dev.flotilla.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BytesCacheTest {
  private final BytesCache<String> cache = new BytesCache<>(8, 1 << 10, String::length);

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

  @Test
  void heavyEntriesTakeTheRoomOfSeveral() {
    String heavy = "x".repeat(3 << 10);
    IntStream.range(0, 8).forEach(i -> cache.put(key(i), heavy));

    assertThat(IntStream.range(0, 8).filter(i -> cache.get(key(i)) != null)).hasSize(2).contains(7);
  }

  private static Buffer key(int number) {
    return Buffer.wrap(Ints.toByteArray(number));
  }
}
