package dev.flotilla.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.flotilla.runtime.Release;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FolderLevelTest {
  private static final Release OLD = new Release("old", 4, 4);
  private static final Release NEW = new Release("new", 4, 5);
  private static final Release NEWER = new Release("newer", 5, 6);

  @TempDir private Path folder;

  @Test
  void anEmptyFolderStartsAtTheOldestLevel() throws IOException {
    assertThat(FolderLevel.read(folder, NEW)).isEqualTo(4);
    assertThat(FolderLevel.read(folder, NEWER)).isEqualTo(5);
  }

  @Test
  void aNodeCanGoBackUntilItsFolderIsMarked() throws IOException {
    FolderLevel.write(folder, FolderLevel.read(folder, NEW));
    assertThat(FolderLevel.read(folder, OLD)).isEqualTo(4);

    FolderLevel.write(folder, 5);

    assertThat(FolderLevel.read(folder, NEW)).isEqualTo(5);
    assertThatThrownBy(() -> FolderLevel.read(folder, OLD)).hasMessageContaining("no way back");
  }

  @Test
  void aFolderOfAnyEarlierReleaseStartsAtTheOldestLevel() throws IOException {
    for (int marked = 1; marked <= 4; marked++) {
      FolderLevel.write(folder, marked);

      assertThat(FolderLevel.read(folder, NEWER)).isEqualTo(5);
      assertThat(FolderLevel.wouldRise(folder, NEWER)).isTrue();
    }
  }

  @Test
  void aFolderThatIsMissingEmptyOrAtTheOldestLevelDoesNotRise() throws IOException {
    assertThat(FolderLevel.wouldRise(folder.resolve("missing"), NEWER)).isFalse();
    assertThat(FolderLevel.wouldRise(folder, NEWER)).isFalse();

    FolderLevel.write(folder, 5);
    assertThat(FolderLevel.wouldRise(folder, NEWER)).isFalse();
  }
}
