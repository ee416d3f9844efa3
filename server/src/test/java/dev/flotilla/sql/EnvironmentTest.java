package dev.flotilla.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Runs SQL in a process whose time zone and language are unusual. */
class EnvironmentTest extends SessionFixture {
  private static final String QUERY =
      """
      SELECT time('12:00', 'localtime'), time('12:00', 'utc'), lower('I'), printf('%,d %.1f', 1000, 0.5),
        (SELECT file FROM pragma_database_list)
      """;

  @Test
  void nothingOfTheHostShows() throws IOException, InterruptedException {
    ProcessBuilder host =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-Duser.language=tr",
            "-cp",
            System.getProperty("java.class.path"),
            getClass().getName(),
            tempDir.toString());
    host.environment().put("TZ", "JST-9");
    host.environment().put("LC_ALL", "tr_TR.UTF-8");
    Process process = host.redirectError(Redirect.INHERIT).start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .endsWith("12:00:00|12:00:00|i|1,000 0.5|main");
    assertThat(process.waitFor()).isZero();
  }

  void main(String[] arguments) {
    tempDir = Path.of(arguments[0]);
    System.out.print(connect().query(QUERY));
  }
}
