package dev.flotilla.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Table;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextTest {
  @ParameterizedTest
  @CsvSource({"999, 999, 999 B", "500MB, 500000000, 500.0 MB", "1.5 gib, 1610612736, 1.6 GB"})
  void readsAndWritesSizes(String typed, long bytes, String shown) {
    assertThat(Sizes.parse(typed)).isEqualTo(bytes);
    assertThat(Sizes.format(bytes)).isEqualTo(shown);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "ten", "1,5GB", "99999999PB"})
  void refusesWhatIsNoSize(String typed) {
    assertThatThrownBy(() -> Sizes.parse(typed)).hasMessageContaining("'" + typed + "' is");
  }

  @Test
  void tableAlignsWideCharactersAndEscapesControlOnes() {
    Table table = new Table().row("city", "note").row("東京都", "a\nb").row("Oslo", "\u001b[2J");

    assertThat(table.withRule())
        .isEqualTo(
            """
            city    note
            ------  -------
            東京都  a\\nb
            Oslo    \\x1b[2J\
            """);
  }
}
