package dev.flotilla.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.runtime.Release;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LevelMarkTest {
  private static final Release OLD = new Release("old", 4, 4);
  private static final Release NEW = new Release("new", 4, 5);
  private static final Release NEWER = new Release("newer", 5, 6);

  @TempDir private Path folder;

  @Test
  void anEmptyFolderStartsAtTheOldestLevel() throws IOException {
    assertThat(LevelMark.read(folder, NEW)).isEqualTo(4);
    assertThat(LevelMark.read(folder, NEWER)).isEqualTo(5);
  }

  @Test
  void aNodeCanGoBackUntilItsFolderIsMarked() throws IOException {
    LevelMark.write(folder, LevelMark.read(folder, NEW));
    assertThat(LevelMark.read(folder, OLD)).isEqualTo(4);

    LevelMark.write(folder, 5);

    assertThat(LevelMark.read(folder, NEW)).isEqualTo(5);
    assertThatThrownBy(() -> LevelMark.read(folder, OLD)).hasMessageContaining("no way back");
  }

  @Test
  void aFolderOfAnyEarlierReleaseStartsAtTheOldestLevel() throws IOException {
    for (int marked = 1; marked <= 4; marked++) {
      LevelMark.write(folder, marked);

      assertThat(LevelMark.read(folder, NEWER)).isEqualTo(5);
      assertThat(LevelMark.wouldRise(folder, NEWER)).isTrue();
    }
  }

  @Test
  void aFolderThatIsMissingEmptyOrAtTheOldestLevelDoesNotRise() throws IOException {
    assertThat(LevelMark.wouldRise(folder.resolve("missing"), NEWER)).isFalse();
    assertThat(LevelMark.wouldRise(folder, NEWER)).isFalse();

    LevelMark.write(folder, 5);
    assertThat(LevelMark.wouldRise(folder, NEWER)).isFalse();
  }
}
