package dev.flotilla.sqlite.function;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A search may follow each instruction at each character, so a program's size bounds its time. */
class PatternReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"SKU-", "(?i)sku-", "[A-Z]{3}\\d"})
  void alternativesShareTheirStart(String start) {
    assertThat(size(codesAfter(start)))
        .isLessThanOrEqualTo(size(start + "(?:" + codesAfter("") + ")"));
  }

  @Test
  void alternativesOfOneCharacterAreOneSet() {
    assertThat(size("(a|b|\\.|\\x{31}|😀)+")).isEqualTo(size("([ab.1😀])+"));
  }

  private static String codesAfter(String start) {
    return IntStream.range(1000, 1060)
        .mapToObj(code -> start + code)
        .collect(Collectors.joining("|"));
  }

  private static int size(String pattern) {
    return new PatternReader(pattern).outline().compile().programSize();
  }
}
