package dev.flotilla.pages;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class DeltaFuzzTest {
  @Test
  void aDamagedRecordNeverPassesForAnotherPage() {
    Fuzz.run(
        "page records",
        20_000,
        random -> {
          byte[] before = new byte[Page.BYTES];
          if (random.nextBoolean()) {
            random.nextBytes(before);
          }
          byte[] after = Arrays.copyOf(Mutator.mutate(random, before), Page.BYTES);
          boolean isImage = random.nextInt(4) == 0;
          byte[] base = isImage ? new byte[Page.BYTES] : before;
          byte[] record =
              isImage ? PageCodec.image(7, after) : PageCodecTest.delta(7, before, after);
          byte[] page = base.clone();
          assertThat(PageCodec.apply(record, page) && Arrays.equals(page, after)).isTrue();

          byte[] damaged = Mutator.mutate(random, record);
          assertThat(PageCodec.isIntact(damaged)).isEqualTo(Arrays.equals(damaged, record));
          page = base.clone();
          if (PageCodec.apply(damaged, page) && PageCodec.describes(damaged, 7, page)) {
            assertThat(page).isEqualTo(after);
          }
        });
  }
}
