package dev.flotilla.sql.resource;

import static dev.flotilla.sql.resource.SqlFailure.Code.BLOCKED;
import static dev.flotilla.sql.resource.SqlFailure.Code.SQLITE_FULL;

import dev.flotilla.limits.Holdings;
import dev.flotilla.limits.Tenant;
import dev.flotilla.sqlite.file.DiskFile;
import dev.flotilla.sqlite.file.VfsFile;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * Where a node's transactions keep what is too large for memory, and what its streams' temporary
 * files take of the same disk. A tenant may hold twice what it leaves free above the disk's
 * reserve, so the statement that fails is one of the tenant that has taken the room. Thread-safe.
 */
public final class Scratch {
  /** A stream gets this much of temporary files whatever others hold, if the disk has room. */
  public static final long MODEST_TEMPORARY_BYTES = 16 << 20;

  /** Makes empty files, which vanish when they are closed or the process ends. */
  public interface Disk {
    VfsFile create() throws IOException;
  }

  private static final long MEMORY_SHARE_BYTES = 8 << 20;

  /** An account gets this much whatever others hold, if the disk has room for its kind of write. */
  private static final long MODEST_BYTES = 64 << 20;

  private final Disk disk;
  private final long memoryShareBytes;
  private final Holdings heldBytes = new Holdings();
  private final Holdings temporaryBytes = new Holdings();

  /** A transaction keeps up to {@code memoryShareBytes} of changed pages in memory. */
  public Scratch(Disk disk, long memoryShareBytes) {
    this.disk = disk;
    this.memoryShareBytes = memoryShareBytes;
  }

  public static Scratch in(Path directory) {
    return new Scratch(() -> new DiskFile(directory, _ -> {}), MEMORY_SHARE_BYTES);
  }

  /** What all accounts hold. */
  public long heldBytes() {
    return heldBytes.total() + temporaryBytes.total();
  }

  public long memoryShareBytes() {
    return memoryShareBytes;
  }

  public ScratchFile create(DiskUser user, BooleanSupplier onlyDeletes) throws IOException {
    return new ScratchFile(this, disk.create(), user, onlyDeletes);
  }

  /** What to throw for a file that could not be made or written. */
  public static RuntimeException failureToWrite(IOException cause, DiskUser user) {
    return !user.diskRoom().allows(DiskUse.ORDINARY)
        ? BLOCKED.because(
            "the host's disk is full, so a transaction cannot outgrow memory; change fewer rows at"
                + " a time, or wait until there is room again")
        : new UncheckedIOException(cause);
  }

  synchronized void draw(Tenant tenant, long bytes, DiskUser user, boolean onlyDeletes) {
    long held = heldBytes.countedFor(tenant) + bytes;
    Store.Room room = user.diskRoom();
    DiskUse use = onlyDeletes ? DiskUse.ESSENTIAL : DiskUse.ORDINARY;
    boolean fits = held <= MODEST_BYTES ? room.allows(use) : isWithinShare(held, room);
    if (!fits && !(onlyDeletes && leavesAsMuch(heldBytes.total() + bytes, room))) {
      throw SQLITE_FULL.because(
          "the account's large transactions have taken their part of the free room on the host's"
              + " disk; change fewer rows at a time");
    }
    heldBytes.add(tenant, bytes);
  }

  /**
   * Throws unless the disk has room for this much more of an account's temporary files. So that
   * reads work on a full disk, files that end with their statement may take half of the reserve,
   * and an account's first few megabytes another quarter.
   */
  public void checkTemporary(DiskUser user, long bytes, boolean lasting) {
    long held = temporaryBytes.countedFor(user.tenant()) + bytes;
    Store.Room room = user.diskRoom();
    if (!lasting && leavesAsMuch(held, room)) {
      return;
    }
    if (!room.allows(DiskUse.ESSENTIAL)) {
      throw SQLITE_FULL.because("the host's disk is too full for temporary files");
    }
    boolean fits = lasting ? isWithinShare(held, room) : room.allows(DiskUse.ORDINARY);
    if (held > MODEST_TEMPORARY_BYTES && !fits) {
      throw SQLITE_FULL.because(
          "the host's disk is almost full, or the account's temporary files have taken their part"
              + " of it, which is at least "
              + SqlFailure.size(MODEST_TEMPORARY_BYTES));
    }
  }

  private static boolean isWithinShare(long heldBytes, Store.Room room) {
    return heldBytes / 2 <= room.spareBytes(DiskUse.GROWTH);
  }

  /** Reads and deletes may take as much as they leave free, however full the disk is. */
  private static boolean leavesAsMuch(long heldBytes, Store.Room room) {
    return heldBytes <= room.spareBytes(DiskUse.LAST);
  }

  /** Records use, or its end if negative. */
  public void addTemporary(Tenant tenant, long bytes) {
    temporaryBytes.add(tenant, bytes);
  }

  void giveBack(Tenant tenant, long bytes) {
    heldBytes.add(tenant, -bytes);
  }
}
