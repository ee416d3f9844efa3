package dev.flotilla.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reads the systemd unit by the rules of systemd.exec(5). */
class ServiceUnitTest {
  @ParameterizedTest
  @CsvSource({
    "/etc/flotilla/%i/catalog.db, true",
    "/mnt/backups, true",
    "/srv/backups, true",
    "/etc/flotilla/other, false",
    "/usr/bin, false"
  })
  void nodeMayWriteItsStoreAndABackupButNotTheSystem(Path path, boolean isWritable)
      throws IOException {
    List<String> readOnly =
        switch (values("ProtectSystem").findFirst().orElseThrow()) {
          case "strict" -> List.of("/");
          case "full" -> List.of("/usr", "/boot", "/efi", "/etc");
          default -> List.of("/usr", "/boot", "/efi");
        };

    assertThat(
            readOnly.stream().noneMatch(path::startsWith)
                || values("ReadWritePaths").anyMatch(path::startsWith))
        .isEqualTo(isWritable);
  }

  private static Stream<String> values(String key) throws IOException {
    return Files.readAllLines(Path.of("deploy/flotilla@.service")).stream()
        .filter(line -> line.startsWith(key + "="))
        .flatMap(line -> Stream.of(line.substring(key.length() + 1).split(" ")));
  }
}
