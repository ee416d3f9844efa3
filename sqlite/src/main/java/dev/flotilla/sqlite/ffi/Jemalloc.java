package dev.flotilla.sqlite.ffi;

import static dev.flotilla.sqlite.ffi.Memory.NULL;
import static dev.flotilla.sqlite.ffi.Memory.WORD_BYTES;
import static dev.flotilla.sqlite.ffi.NativeFunction.find;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.SymbolLookup;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/**
 * Where SQLite's memory comes from. Connections make and free small blocks all the time, which the
 * C library's allocator is slow at, and it gives their pages back only in a trim that stalls every
 * thread. jemalloc gives them back bit by bit, on a thread of its own.
 *
 * <p>It serves SQLite alone; journal/allocator.md says why it is not preloaded. A block's size
 * depends only on what was asked for, so a simulation can be replayed.
 */
public final class Jemalloc {
  /** Each holds whole huge pages, so there are fewer than jemalloc's four for each core. */
  private static final int MAX_ARENAS = 8;

  /**
   * A thread trims its cache of blocks after it has allocated this much. The default comes round
   * every third query, and the next one then fetches cold blocks from the arena.
   */
  private static final int TRIM_CACHE_AFTER_BYTES = 16 << 20;

  private static final SymbolLookup LIBRARY = load();

  /** The first fields of a {@code sqlite3_mem_methods}, whose signatures these fit. */
  private static final List<String> METHODS =
      List.of("je_malloc", "je_free", "je_realloc", "je_malloc_usable_size");

  private Jemalloc() {}

  /** Changes a library's {@code sqlite3_mem_methods} so that they are jemalloc's. */
  public static void serve(long methods) {
    for (int field = 0; field < METHODS.size(); field++) {
      Memory.putLong(
          methods + (long) field * WORD_BYTES, LIBRARY.findOrThrow(METHODS.get(field)).address());
    }
  }

  /**
   * The address of this thread's count of the bytes that it has {@code allocated} or {@code
   * deallocated}. Connections are charged by these, so nothing but SQLite may use the library.
   */
  public static long counter(String verb) {
    try (Arena arena = Arena.ofConfined()) {
      long result = arena.allocate(JAVA_LONG).address();
      long size = arena.allocateFrom(JAVA_LONG, WORD_BYTES).address();
      long name = arena.allocateFrom("thread." + verb + "p").address();
      if ((int) find(LIBRARY, "je_mallctl").call(name, result, size, NULL, 0, 0) != 0) {
        throw new IllegalStateException("jemalloc does not count what a thread has " + verb);
      }
      return Memory.getLong(result);
    }
  }

  /** jemalloc reads these as it is loaded. journal/rare-and-cold.md has what they gain. */
  private static void setStartOptions() {
    String options =
        "thp:always,metadata_thp:auto,narenas:%s,tcache_gc_incr_bytes:%s"
            .formatted(
                Math.min(Runtime.getRuntime().availableProcessors(), MAX_ARENAS),
                TRIM_CACHE_AFTER_BYTES);
    NativeFunction.libc("setenv")
        .call(Memory.constant("JE_MALLOC_CONF"), Memory.constant(options), /* overwrite */ 0);
  }

  private static SymbolLookup load() {
    setStartOptions();
    String machine = System.getProperty("os.arch").equals("aarch64") ? "arm64" : "x64";
    String resource = "/linux/" + machine + "/org/lwjgl/jemalloc/libjemalloc.so";
    try (InputStream library =
        Objects.requireNonNull(Jemalloc.class.getResourceAsStream(resource), resource)) {
      Path file = Files.createTempFile("libjemalloc", ".so");
      try {
        Files.write(file, library.readAllBytes());
        SymbolLookup symbols = SymbolLookup.libraryLookup(file, Arena.global());
        set(symbols, "max_background_threads", 1, Long.BYTES);
        set(symbols, "background_thread", 1, Byte.BYTES);
        return symbols;
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot unpack jemalloc", e);
    }
  }

  private static void set(SymbolLookup symbols, String option, long value, int bytes) {
    long name = Memory.constant(option);
    int error =
        (int) find(symbols, "je_mallctl").call(name, NULL, NULL, Memory.constant(value), bytes, 0);
    if (error != 0) {
      throw new IllegalStateException("jemalloc refuses " + option + ", with error " + error);
    }
  }
}
