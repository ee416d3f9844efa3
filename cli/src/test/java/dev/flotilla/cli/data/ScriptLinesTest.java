package dev.flotilla.cli.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.transfer.QuotedLineEnds;
import java.io.IOException;
import java.io.StringReader;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScriptLinesTest {
  @ParameterizedTest
  @ValueSource(strings = {"\n", "\r\n", "\r"})
  void everyKindOfLineEndGivesTheSameLines(String end) throws IOException {
    String script = "\uFEFF-- note\nselect 'a\n\nb';\n".replace("\n", end);
    assertThat(all(new ScriptLines(new StringReader(script), QuotedLineEnds.LF)))
        .containsExactly("-- note", "select 'a", "", "b';");
  }

  @Test
  void returnsInTheValuesOfAnUnconvertedScriptStay() throws IOException {
    assertThat(
            all(
                new ScriptLines(
                    new StringReader("begin;\nselect 'a\r\nb', 'c\rd'"), QuotedLineEnds.REFUSE)))
        .containsExactly("begin;", "select 'a\r", "b', 'c\rd'");
  }

  @Test
  void aLineEndInAValueIsNeverGuessedAt() throws IOException {
    String script = "-- it's\r\nselect 'a\r\nb';\r\n";

    assertThatThrownBy(() -> all(new ScriptLines(new StringReader(script), QuotedLineEnds.REFUSE)))
        .hasMessageContainingAll("line 2", "--quoted-line-ends");
    assertThat(all(new ScriptLines(new StringReader(script), QuotedLineEnds.KEEP)))
        .containsExactly("-- it's", "select 'a\r", "b';");
  }

  @Test
  void anArgumentKeepsEvenItsFirstReturn() throws IOException {
    assertThat(all(ScriptLines.exactly("select 'a\r\nb'"))).containsExactly("select 'a\r", "b'");
  }

  private static List<String> all(ScriptLines script) throws IOException {
    List<String> lines = new ArrayList<>();
    for (String line = script.next(); line != null; line = script.next()) {
      lines.add(line);
    }
    assertThat(script.count()).isEqualTo(lines.size());
    return lines;
  }
}
