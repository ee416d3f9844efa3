package dev.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.junit.jupiter.api.Test;

/** A proxy may end a broken answer in good order. */
class ExportCommandTest {
  private static final String START = "BEGIN TRANSACTION;\nCREATE TABLE t (a);\n";

  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  @Test
  void dumpIsWholeOnlyWithItsCommit() throws IOException {
    ExportCommand.copyDump(body(START + "COMMIT;\n"), output);

    assertThat(output.toString(UTF_8)).isEqualTo(START + "COMMIT;\n");
    assertThatThrownBy(() -> ExportCommand.copyDump(body(START), output))
        .hasMessageContaining("ends before its COMMIT");
  }

  @Test
  void fileIsWholeOnlyWithItsLength() throws IOException {
    ExportCommand.copyFile(body("pages"), 5, output);

    assertThat(output.toString(UTF_8)).isEqualTo("pages");
    assertThatThrownBy(() -> ExportCommand.copyFile(body("page"), 5, output))
        .hasMessageContaining("the whole file has 5");
    assertThatThrownBy(() -> ExportCommand.copyFile(body("pages"), 0, output))
        .hasMessageContaining("Flotilla-File-Bytes");
  }

  private static InputStream body(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
