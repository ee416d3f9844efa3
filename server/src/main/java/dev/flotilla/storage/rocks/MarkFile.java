package dev.flotilla.storage.rocks;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.storage.log.SecondMark;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** The file of a {@link SecondMark}. It is opened for each use, since it may have been deleted. */
record MarkFile(Path path) implements SecondMark.File {
  @Override
  public byte[] read() throws IOException {
    try (FileChannel channel = open()) {
      return Channels.newInputStream(channel).readAllBytes();
    }
  }

  @Override
  public void overwriteStart(byte[] start) throws IOException {
    try (FileChannel channel = open()) {
      Channels.newOutputStream(channel).write(start);
    }
  }

  @Override
  public void write(byte[] content) throws IOException {
    try (FileChannel channel = open()) {
      Channels.newOutputStream(channel).write(content);
      channel.truncate(content.length).force(false);
    }
    PrivateFiles.syncFolder(folder());
  }

  @Override
  public String toString() {
    return path.toString();
  }

  private Path folder() {
    return path.toAbsolutePath().resolveSibling("");
  }

  private FileChannel open() throws IOException {
    PrivateFiles.createFolder(folder());
    return FileChannel.open(
        path,
        Set.of(CREATE, READ, WRITE, NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }
}
