package dev.flotilla.session;

import static dev.flotilla.session.SqlFailure.Code.SQLITE_FULL;

import dev.flotilla.sqlite.DiskFile;
import dev.flotilla.sqlite.VfsFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Where a node's transactions keep what is too large for memory. An account may hold twice what it
 * leaves free above the disk's reserve, so the transaction that fails is one of the account that
 * has taken the room. Thread-safe.
 */
public final class Scratch {
  /** Makes empty files, which vanish when they are closed or the process ends. */
  public interface Disk {
    VfsFile create() throws IOException;
  }

  private static final long MEMORY_SHARE_BYTES = 8 << 20;

  /** An account gets this much however full the disk is, so that it can still delete. */
  private static final long MODEST_BYTES = 64 << 20;

  private final Disk disk;
  private final long memoryShareBytes;
  private final Map<Long, Long> heldBytes = new HashMap<>();

  /** A transaction keeps up to {@code memoryShareBytes} of changed pages in memory. */
  public Scratch(Disk disk, long memoryShareBytes) {
    this.disk = disk;
    this.memoryShareBytes = memoryShareBytes;
  }

  public static Scratch in(Path directory) {
    return new Scratch(() -> new DiskFile(directory, _ -> {}), MEMORY_SHARE_BYTES);
  }

  /** What all accounts hold. */
  public synchronized long heldBytes() {
    return heldBytes.values().stream().mapToLong(bytes -> bytes).sum();
  }

  long memoryShareBytes() {
    return memoryShareBytes;
  }

  ScratchFile create(Backing backing) throws IOException {
    return new ScratchFile(this, disk.create(), backing);
  }

  synchronized void draw(long account, long bytes, long spareBytes) {
    long held = heldBytes.getOrDefault(account, 0L) + bytes;
    if (held > MODEST_BYTES && held / 2 > spareBytes) {
      throw SQLITE_FULL.because(
          "the account's large transactions have taken their part of the free room on the host's"
              + " disk; change fewer rows at a time");
    }
    heldBytes.put(account, held);
  }

  synchronized void giveBack(long account, long bytes) {
    heldBytes.computeIfPresent(account, (_, held) -> held == bytes ? null : held - bytes);
  }
}
