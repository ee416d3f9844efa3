package dev.flotilla.storage.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.flotilla.storage.Space;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.DBOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WALRecoveryMode;
import org.rocksdb.WriteOptions;

/** An open RocksDB: a column family for each space. */
final class Rocks implements AutoCloseable {
  enum Access {
    CREATE,
    WRITE,
    READ
  }

  private static final byte[] OWNER = "owner".getBytes(UTF_8);

  static {
    // Left to itself, RocksDB leaks a copy of its library each time that the process is killed.
    try {
      Path folder = Files.createTempDirectory("flotilla-rocksdb");
      NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
      RocksDB.loadLibrary();
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack RocksDB's library", e);
    }
  }

  final ReadWatch reads = new ReadWatch();

  private final RocksOptions settings;
  private final Map<Space, ColumnFamilyHandle> families = new EnumMap<>(Space.class);
  private final RocksDB db;

  Rocks(Path folder, Access access, WALRecoveryMode recovery) throws RocksDBException {
    settings = new RocksOptions(folder.resolveSibling("").toFile().getTotalSpace());
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    for (Space space : Space.values()) {
      byte[] name =
          space == Space.STORE ? RocksDB.DEFAULT_COLUMN_FAMILY : space.name().getBytes(UTF_8);
      descriptors.add(new ColumnFamilyDescriptor(name, settings.family(space)));
    }
    DBOptions options =
        settings
            .database()
            .setWalRecoveryMode(recovery)
            .setCreateIfMissing(access == Access.CREATE);
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    try {
      db =
          access == Access.READ
              ? RocksDB.openReadOnly(options, folder.toString(), descriptors, handles)
              : RocksDB.open(options, folder.toString(), descriptors, handles);
    } catch (RocksDBException e) {
      settings.close();
      throw e;
    }
    for (Space space : Space.values()) {
      families.put(space, handles.get(families.size()));
    }
  }

  long tableBytes() {
    return settings.tableBytes();
  }

  BlockCache cache() {
    return settings.cache;
  }

  RocksDB db() {
    return db;
  }

  @SuppressWarnings("NullAway") // Every space has one.
  ColumnFamilyHandle family(Space space) {
    return families.get(space);
  }

  List<ColumnFamilyHandle> families() {
    return List.copyOf(families.values());
  }

  @Nullable String owner() throws RocksDBException {
    byte[] stored = db.get(OWNER);
    return stored == null ? null : new String(stored, UTF_8);
  }

  /** It is durable with the first flush. */
  void setOwner(String owner) throws RocksDBException {
    try (WriteOptions options = new WriteOptions()) {
      db.put(options.setDisableWAL(true), OWNER, owner.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    db.close();
    settings.close();
  }
}
