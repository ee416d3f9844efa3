package dev.flotilla.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import dev.flotilla.runtime.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.SortedSet;
import org.junit.jupiter.api.Test;

/** Catches a format that has changed without a new level. See docs/internals/levels.md. */
class SealedFormatsTest {
  private static final Path SEALED =
      Path.of("server/src/test/formats/level-" + Release.THIS.newestLevel() + ".txt");

  private final SortedSet<String> formats;

  SealedFormatsTest() throws IOException, ReflectiveOperationException {
    formats = FormatList.ofThisBuild();
  }

  @Test
  void onlyALevelThatIsNotReleasedMayChange() throws IOException {
    if (Boolean.getBoolean("formats.seal")) {
      Files.createDirectories(SEALED.getParent());
      Files.write(SEALED, formats);
    }
    if (Files.exists(SEALED)) {
      assertThat(Sets.symmetricDifference(formats, Set.copyOf(Files.readAllLines(SEALED))))
          .as("formats that differ from %s, and so need a new level", SEALED)
          .isEmpty();
    } else {
      assertThat(
              Files.readAllLines(Path.of("CHANGELOG.md")).stream()
                  .filter(it -> it.startsWith("## "))
                  .findFirst())
          .as("the latest release, whose level must first be sealed with -Dformats.seal")
          .hasValueSatisfying(heading -> assertThat(heading).endsWith("(not yet released)"));
    }
  }

  @Test
  void theListHasEachKindOfFormat() {
    assertThat(formats)
        .contains(
            "field flotilla.catalog.Entry 43 LABEL_OPTIONAL TYPE_UINT32",
            "enum flotilla.catalog.NodeRecord.State.DRAINED 2",
            "call 400 node.status",
            "order 148 control.finalize",
            "constant Shard.CURSOR 94",
            "constant RocksOptions.TABLE_FORMAT 7")
        .anyMatch(fact -> fact.startsWith("constant FrameSocket.LEVEL"))
        .anyMatch(fact -> fact.startsWith("constant CommitEntry."))
        .anyMatch(fact -> fact.startsWith("sqlite 3"));
  }
}
