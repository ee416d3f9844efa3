package dev.flotilla.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class PageCodecTest {
  @Property(seed = "1")
  void aDeltaTurnsTheOldPageIntoTheNewOne(
      @ForAll long seed, @ForAll @IntRange(max = 6000) int edits) {
    Random random = new Random(seed);
    byte[] before = new byte[Page.BYTES];
    random.nextBytes(before);
    byte[] after = before.clone();
    for (int i = 0; i < edits; i++) {
      after[random.nextInt(Page.BYTES)] = (byte) random.nextInt();
    }

    byte[] delta = delta(7, before, after);

    assertThat(PageCodec.apply(delta, before)).isTrue();
    assertThat(before).isEqualTo(after);
    assertThat(PageCodec.describes(delta, 7, before)).isTrue();
    assertThat(delta.length).isLessThanOrEqualTo(9 + Math.min(5 * edits, 4 + Page.BYTES));
  }

  @Property(seed = "2")
  void anyBytesAreAppliedOrRefusedWithoutAnException(@ForAll byte[] record) {
    byte[] page = new byte[Page.BYTES];
    assertThat(PageCodec.apply(record, page) && PageCodec.describes(record, 1, page)).isFalse();
  }

  @Test
  void anyFlippedBitShowsInTheRecordAlone() {
    byte[] page = new byte[Page.BYTES];
    page[100] = 1;
    byte[] record = PageCodec.image(2, page);
    assertThat(PageCodec.isIntact(record)).isTrue();
    for (int bit = 0; bit < record.length * Byte.SIZE; bit++) {
      byte[] flipped = record.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      assertThat(PageCodec.isIntact(flipped)).isFalse();
    }
  }

  @Test
  void aRecordDoesNotDescribeTheSameBytesOnAnotherPage() {
    byte[] page = new byte[Page.BYTES];
    assertThat(PageCodec.describes(PageCodec.image(2, page), 3, page)).isFalse();
  }

  static byte[] delta(int number, byte[] before, byte[] after) {
    byte[] buffer = new byte[3 + PageCodec.MAX_BYTES];
    return Arrays.copyOfRange(buffer, 3, 3 + PageCodec.delta(number, before, after, buffer, 3));
  }
}
