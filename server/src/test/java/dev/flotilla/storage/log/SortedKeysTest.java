package dev.flotilla.storage.log;

import static dev.flotilla.storage.log.SortedKeys.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SortedKeysTest {
  private final SortedKeys keys = new SortedKeys();
  private final Random random = new Random(1);

  /** Many of these keys differ only in their zeros at the end, or in a byte's sign. */
  @Test
  void agreesWithATreeMap() {
    NavigableMap<byte[], Integer> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int i = 1; i < 20_000; i++) {
      byte[] key = anyKey();
      int number = i;
      keys.update(
          key,
          earlier -> {
            assertThat(earlier).isEqualTo(model.getOrDefault(key, NONE));
            return number;
          });
      model.put(key, number);

      byte[] sought = anyKey();
      int found = keys.ceiling(sought);
      assertThat(found == NONE ? null : keys.key(found)).isEqualTo(model.ceilingKey(sought));
      assertThat(keys.get(sought)).isEqualTo(model.getOrDefault(sought, NONE));
    }
    int node = keys.ceiling(new byte[0]);
    for (byte[] key : model.keySet()) {
      assertThat(keys.key(node)).isEqualTo(key);
      node = keys.next(node);
    }
    assertThat(node).isEqualTo(NONE);
  }

  @Test
  void aReaderFindsAllThatItHasBeenToldOfWhileTheListGrows() {
    AtomicInteger written = new AtomicInteger();
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () -> {
              while (written.get() < 100_000) {
                int number = written.get() + 1;
                keys.update(scattered(number), _ -> number);
                written.set(number);
              }
            },
            task -> new Thread(task).start());

    do {
      int number = Math.max(NONE, written.get() - random.nextInt(3));
      assertThat(keys.get(scattered(number))).isEqualTo(number);
    } while (!writer.isDone());
    writer.join();
  }

  private static byte[] scattered(int number) {
    return Longs.toByteArray(Long.reverse(number));
  }

  private byte[] anyKey() {
    byte[] key = new byte[random.nextInt(26)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(5) == 0 ? random.nextInt(-1, 2) : 0);
    }
    return key;
  }
}
