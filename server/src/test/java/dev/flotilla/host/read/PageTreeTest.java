package dev.flotilla.host.read;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class PageTreeTest {
  @Test
  void itAgreesWithAMapAndLeavesEarlierTreesAlone() {
    RandomGenerator random = new SplittableRandom(1);
    Map<Integer, byte[]> model = new HashMap<>();
    Map<PageTree, Map<Integer, byte[]>> past = new HashMap<>();
    Set<Integer> numbers = new HashSet<>(Set.of(1, 63, 64, Integer.MAX_VALUE));
    PageTree tree = PageTree.EMPTY;
    for (int step = 0; step < 3_000; step++) {
      int number =
          1
              + (random.nextInt(Integer.MAX_VALUE)
                  >>> random.nextInt(Math.max(0, 25 - step / 50), 31));
      byte[] page = random.nextInt(4) == 0 ? null : new byte[1];
      numbers.add(number);
      tree = tree.with(number, page);
      model.compute(number, (_, _) -> page);
      if (step % 100 == 0) {
        past.put(tree, Map.copyOf(model));
      }
    }

    past.forEach((earlier, pages) -> {
      assertThat(earlier.size()).isEqualTo(pages.size());
      assertThat(numbers).allMatch(number -> earlier.get(number) == pages.get(number));
    });
  }
}
