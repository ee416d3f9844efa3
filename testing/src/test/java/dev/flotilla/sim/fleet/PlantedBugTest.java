package dev.flotilla.sim.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A hunt takes hours, so it would be long before one showed that a bug can no longer be planted.
 */
class PlantedBugTest {
  @ParameterizedTest
  @EnumSource
  void stillFitsItsSource(PlantedBug bug) throws IOException {
    String source = Files.readString(bug.source());
    assertThat(bug.plantIn(source)).isNotEqualTo(source);
  }
}
