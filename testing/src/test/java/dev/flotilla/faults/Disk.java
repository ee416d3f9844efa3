package dev.flotilla.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A folder that stands for a disk. Change it only while nothing runs on it. */
record Disk(Path folder) {
  private static final int SECTOR = 512;
  private static final int LOG_BLOCK = 4096;
  private static final int FRAME_START = 64;

  /** A file that stays until the disk is wiped. */
  private static final String TAMPERED = "tampered";

  void wipe() throws IOException, InterruptedException {
    Shell.run("find", folder, "-mindepth", "1", "-delete");
  }

  Disk copy() throws IOException, InterruptedException {
    Path copy = folder.resolveSibling(folder.getFileName() + "-copy-" + System.nanoTime());
    Shell.run("cp", "--archive", folder, copy);
    return new Disk(copy);
  }

  /** Uses the copy up. */
  void restore(Disk copy) throws IOException, InterruptedException {
    Shell.run("rm", "--recursive", folder);
    Files.move(copy.folder, folder);
    // A copy that ends in a torn frame, behind the node's mark, cannot be told from damage.
    Files.writeString(folder.resolve(TAMPERED), "");
  }

  /** Whether a node has given up a store that had only been through kills and power cuts. */
  boolean lostSoundStore() throws IOException {
    return Files.notExists(folder.resolve(TAMPERED))
        && MoreFiles.listFiles(folder).stream()
            .anyMatch(path -> path.getFileName().toString().startsWith("corrupt-"));
  }

  /** Of what was never synced, keeps nothing, a part, or a part with a sector missing. */
  void dropUnsyncedWrites(RandomGenerator random) throws IOException {
    for (Path path : files()) {
      long synced = syncedBytes(path);
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        if (file.length() > synced) {
          long kept = random.nextBoolean() ? synced : random.nextLong(synced, file.length());
          file.setLength(kept);
          if (kept > synced && random.nextBoolean()) {
            file.seek(random.nextLong(synced, kept));
            file.write(new byte[(int) Math.min(SECTOR, kept - file.getFilePointer())]);
          }
        }
      }
    }
  }

  private static long syncedBytes(Path file) throws IOException {
    Map<String, Object> notes = Files.readAttributes(file, "user:*");
    return notes.get("synced") instanceof byte[] size
        ? Long.parseLong(new String(size, US_ASCII))
        : 0;
  }

  /** Flips a bit, zeroes a sector or cuts the end off, in each file with that ending. */
  void corrupt(String ending, RandomGenerator random) throws IOException {
    Files.writeString(folder.resolve(TAMPERED), "");
    int damage = random.nextInt(3);
    for (Path path : files()) {
      if (path.toString().endsWith(ending) && Files.size(path) > 0) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
          long offset = random.nextLong(file.length());
          if (ending.equals(".log")) {
            // Most of a small frame's block is padding, which nobody reads.
            offset = offset / LOG_BLOCK * LOG_BLOCK + offset % FRAME_START;
          }
          file.seek(offset);
          int original = file.read();
          file.seek(offset);
          switch (damage) {
            case 0 -> file.write(original ^ (1 << random.nextInt(Byte.SIZE)));
            case 1 -> file.write(new byte[(int) Math.min(SECTOR, file.length() - offset)]);
            default -> file.setLength(offset);
          }
        }
      }
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
