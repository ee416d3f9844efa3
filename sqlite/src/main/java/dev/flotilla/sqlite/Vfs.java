package dev.flotilla.sqlite;

import static dev.flotilla.sqlite.error.ResultCode.BUSY;
import static dev.flotilla.sqlite.error.ResultCode.CANTOPEN;
import static dev.flotilla.sqlite.error.ResultCode.IOERR;
import static dev.flotilla.sqlite.error.ResultCode.IOERR_SHORT_READ;
import static dev.flotilla.sqlite.error.ResultCode.NOTFOUND;
import static dev.flotilla.sqlite.error.ResultCode.OK;
import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;

import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.file.VfsFile;
import dev.flotilla.sqlite.file.VfsFile.Access;
import java.io.IOException;
import java.lang.invoke.MethodHandles;

/**
 * The only file system that SQLite can reach: whatever the calling connection's supervisor hands
 * out. Names mean nothing. A callback declares only the leading arguments that it uses.
 */
final class Vfs {
  static final String DATABASE_NAME = "main";

  private static final int VERSION = 2;
  private static final int MAX_PATH_BYTES = 16;
  private static final int SECTOR_BYTES = 4096;
  private static final int OPEN_MAIN_DB = 0x100;
  private static final int OPEN_JOURNALS = /* main */ 0x800 | /* of a statement */ 0x2000;
  private static final int FCNTL_COMMIT_PHASETWO = 22;

  /**
   * No journal is read after a crash. So SQLite need not order its writes, which would have it read
   * and write the journal's header again at each commit, nor pad that header to a page.
   */
  private static final int NEVER_TORN =
      /* safe append */ 0x200 | /* sequential */ 0x400 | /* power-safe overwrite */ 0x1000;

  /** A {@code sqlite3_file} is its methods, then its slot in the connection's table of files. */
  private static final int FILE_BYTES = 2 * WORD_BYTES;

  private static final Upcalls UPCALLS = new Upcalls(MethodHandles.lookup());
  private static final long DO_NOTHING = UPCALLS.pointer("doNothing");
  private static final long IO_METHODS =
      Memory.constant(
          /* iVersion */ 1,
          UPCALLS.pointer("close", IOERR),
          UPCALLS.pointer("read", IOERR),
          UPCALLS.pointer("write", IOERR),
          UPCALLS.pointer("truncate", IOERR),
          /* xSync */ DO_NOTHING,
          UPCALLS.pointer("size", IOERR),
          UPCALLS.pointer("lock", IOERR),
          UPCALLS.pointer("unlock", IOERR),
          UPCALLS.pointer("checkReservedLock", IOERR),
          UPCALLS.pointer("control", IOERR),
          UPCALLS.pointer("sectorSize", SECTOR_BYTES),
          UPCALLS.pointer("deviceCharacteristics", NEVER_TORN));

  private Vfs() {}

  /** Builds a {@code sqlite3_vfs}, which borrows randomness and the time from the system's. */
  static long create(long system) {
    return Memory.constant(
        VERSION | (long) FILE_BYTES << Integer.SIZE,
        MAX_PATH_BYTES,
        /* pNext */ NULL,
        Memory.constant("flotilla"),
        /* pAppData */ NULL,
        UPCALLS.pointer("open", CANTOPEN),
        /* xDelete */ DO_NOTHING,
        UPCALLS.pointer("exists", IOERR),
        UPCALLS.pointer("fullPath", CANTOPEN),
        /* xDlOpen */ NULL,
        /* xDlError */ NULL,
        /* xDlSym */ NULL,
        /* xDlClose */ NULL,
        /* xRandomness */ field(system, 13),
        /* xSleep */ DO_NOTHING,
        /* xCurrentTime */ field(system, 15),
        /* xGetLastError */ DO_NOTHING,
        /* xCurrentTimeInt64 */ field(system, 17));
  }

  private static long field(long struct, long index) {
    return Memory.getLong(struct + index * WORD_BYTES);
  }

  static int doNothing() {
    return OK;
  }

  static int open(long vfs, long name, long file, int flags, long grantedFlags) throws IOException {
    Memory.putLong(file, NULL);
    Connection connection = CallingThread.caller();
    VfsFile opened;
    if ((flags & OPEN_JOURNALS) != 0) {
      opened = connection.supervisor().createJournal();
    } else if ((flags & OPEN_MAIN_DB) == 0) {
      opened = connection.supervisor().createTemporaryFile();
    } else if (connection.files().isEmpty()) {
      opened = connection.supervisor().database();
    } else {
      opened = connection.supervisor().attachedDatabase();
    }
    Memory.putLong(file + WORD_BYTES, connection.files().add(opened));
    Memory.putLong(file, IO_METHODS);
    if (grantedFlags != NULL) {
      Memory.putInt(grantedFlags, flags);
    }
    return OK;
  }

  /** No journal is ever left behind. */
  static int exists(long vfs, long name, int flags, long result) {
    Memory.putInt(result, 0);
    return OK;
  }

  static int fullPath(long vfs, long name, int capacity, long result) {
    Memory.slice(result, capacity).setString(0, DATABASE_NAME);
    return OK;
  }

  static int close(long file) throws IOException {
    CallingThread.caller().files().remove(slot(file)).close();
    return OK;
  }

  static int read(long file, long buffer, int bytes, long offset) throws IOException {
    int filled = resolve(file).read(Memory.ALL, buffer, bytes, offset);
    if (filled == bytes) {
      return OK;
    }
    Memory.slice(buffer + filled, bytes - filled).fill((byte) 0);
    return IOERR_SHORT_READ;
  }

  static int write(long file, long buffer, int bytes, long offset) throws IOException {
    resolve(file).write(Memory.slice(buffer, bytes), offset);
    return OK;
  }

  static int truncate(long file, long bytes) throws IOException {
    resolve(file).truncate(bytes);
    return OK;
  }

  static int size(long file, long result) throws IOException {
    Memory.putLong(result, resolve(file).size());
    return OK;
  }

  static int lock(long file, int level) {
    VfsFile target = resolve(file);
    if (!target.lock(access(level))) {
      return BUSY;
    }
    Connection connection = CallingThread.caller();
    if (target.equals(connection.supervisor().database())) {
      // SQLite may now load a schema that it has not seen before.
      connection.defineIfNew(connection.supervisor().functionsOfSchema());
    }
    return OK;
  }

  static int unlock(long file, int level) {
    resolve(file).unlock(access(level));
    return OK;
  }

  static int checkReservedLock(long file, long result) {
    Memory.putInt(result, 0);
    return OK;
  }

  static int control(long file, int operation) {
    if (operation != FCNTL_COMMIT_PHASETWO) {
      return NOTFOUND;
    }
    if (CallingThread.caller().hasFailedCallback()) {
      return IOERR; // What SQLite computed after that failure must not be kept.
    }
    resolve(file).commit();
    return OK;
  }

  static int sectorSize() {
    return SECTOR_BYTES;
  }

  static int deviceCharacteristics() {
    return NEVER_TORN;
  }

  private static Access access(int level) {
    return switch (level) {
      case 0 -> Access.NONE;
      case 1 -> Access.READ;
      default -> Access.WRITE;
    };
  }

  private static int slot(long file) {
    return (int) field(file, 1);
  }

  private static VfsFile resolve(long file) {
    return CallingThread.caller().files().get(slot(file));
  }
}
