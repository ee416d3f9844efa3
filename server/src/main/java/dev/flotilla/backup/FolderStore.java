package dev.flotilla.backup;

import com.google.common.io.MoreFiles;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Backups as files, below a root that must exist. A node has a {@code mountPoint}. */
record FolderStore(Path root, @Nullable MountPoint mountPoint) implements BlobStore {
  private interface FileWork<T> {
    T run(Path folder) throws IOException;
  }

  @Override
  public void put(String folder, String name, byte[] content) {
    in(
        folder,
        path -> {
          PrivateFiles.write(PrivateFiles.createFolder(path).resolve(name), content);
          return true;
        });
  }

  @Override
  public byte[] get(String folder, String name) {
    return in(folder, path -> Files.readAllBytes(path.resolve(name)));
  }

  @Override
  public boolean has(String folder, String name) {
    return in(folder, path -> Files.exists(path.resolve(name)));
  }

  @Override
  public Stream<Listed> list(String folder, String after) {
    List<Path> files =
        in(folder, path -> Files.exists(path) ? MoreFiles.listFiles(path) : List.of());
    return files.stream()
        .map(Path::toFile)
        .filter(file -> !file.isHidden() && file.getName().compareTo(after) > 0)
        .sorted()
        .map(file -> new Listed(file.getName(), file.length(), file.lastModified()));
  }

  @Override
  public void delete(String folder, List<String> names) {
    for (String name : names) {
      in(folder, path -> Files.deleteIfExists(path.resolve(name)));
    }
  }

  private <T> T in(String folder, FileWork<T> work) {
    if (!Files.isDirectory(root)) {
      throw Code.UNAVAILABLE.because("the backup folder " + root + " does not exist");
    }
    try {
      if (mountPoint != null) {
        mountPoint.checkMounted();
      }
      return work.run(root.resolve(folder));
    } catch (NoSuchFileException e) {
      throw Code.NOT_FOUND.because("the backup lacks " + e.getFile());
    } catch (IOException e) {
      throw Code.UNAVAILABLE.because("the backup folder failed: " + e);
    }
  }
}
