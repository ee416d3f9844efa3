package dev.flotilla.sql.resource;

import static dev.flotilla.sql.connection.Backing.PAGE_BYTES;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a transaction has written. They are on the heap while its allowance lasts, and
 * then all <em>spill</em> to a sparse file, where each lies at its offset in the database.
 */
public final class StagedPages {
  public static final int NONE = -1;

  /** An array that nothing else refers to, which the thread's next page takes. */
  private static final ThreadLocal<byte @Nullable []> SPARE = new ThreadLocal<>();

  private final Allowance allowance;
  private final Supplier<ScratchFile> files;
  private final TreeMap<Integer, byte[]> inMemory = new TreeMap<>();
  private BitSet inFile = new BitSet(0);
  private @Nullable ScratchFile file;
  private int count;
  private byte @Nullable [] unwanted;

  public StagedPages(Allowance allowance, Supplier<ScratchFile> files) {
    this.allowance = allowance;
    this.files = files;
  }

  /** Reads a page of a file from {@link #takeFile}. Null once that has been closed. */
  public static byte @Nullable [] read(ScratchFile file, int number) {
    return file.read(offsetOf(number), PAGE_BYTES);
  }

  /** A copy of a page, to {@link #put}. */
  public static byte[] copyOf(MemorySegment page) {
    byte[] copy = requireNonNullElseGet(SPARE.get(), () -> new byte[PAGE_BYTES]);
    SPARE.set(null);
    MemorySegment.copy(page, JAVA_BYTE, 0, copy, 0, PAGE_BYTES);
    return copy;
  }

  /** The commit will not keep this array. SQLite writes page 1 each time, and mostly in vain. */
  public void onUnwanted(byte[] page) {
    unwanted = page;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public boolean isSpilled() {
    return file != null;
  }

  public boolean contains(int number) {
    return file == null ? inMemory.containsKey(number) : inFile.get(number);
  }

  public byte @Nullable [] get(int number) {
    if (file == null) {
      return inMemory.get(number);
    }
    return inFile.get(number) ? read(file, number) : null;
  }

  /** The number of the first page after this one, or {@link #NONE}. */
  public int after(int number) {
    if (file != null) {
      return inFile.nextSetBit(number + 1);
    }
    Integer next = inMemory.higherKey(number);
    return next == null ? NONE : next;
  }

  /** Another file for this transaction, which the caller closes. */
  public ScratchFile newFile() {
    return files.get();
  }

  /** Hands over the file of pages that have spilled, which the caller closes. None are left. */
  public ScratchFile takeFile() {
    ScratchFile taken = requireNonNull(file);
    file = null;
    inFile = new BitSet(0);
    count = 0;
    return taken;
  }

  public long bytes() {
    return (long) count * PAGE_BYTES;
  }

  /** This method keeps the array. */
  public void put(int number, byte[] page) {
    boolean isNew = !contains(number);
    if (file == null && isNew && !allowance.tryTake(PAGE_BYTES)) {
      spill();
    }
    if (file == null) {
      inMemory.put(number, page);
    } else {
      file.write(MemorySegment.ofArray(page), offsetOf(number), isNew ? PAGE_BYTES : 0);
      inFile.set(number);
    }
    count += isNew ? 1 : 0;
  }

  public void removeAfter(int number) {
    Map<Integer, byte[]> cut = inMemory.tailMap(number, false);
    allowance.add(-(long) cut.size() * PAGE_BYTES);
    cut.clear();
    inFile.clear(number + 1, Integer.MAX_VALUE);
    count = inMemory.size() + inFile.cardinality();
  }

  public void clear() {
    leaveMemory();
    if (unwanted != null) {
      SPARE.set(unwanted);
      unwanted = null;
    }
    count = 0;
    if (file != null) {
      takeFile().close();
    }
  }

  private void spill() {
    ScratchFile target = files.get();
    try {
      inMemory.forEach((number, page) ->
          target.write(MemorySegment.ofArray(page), offsetOf(number), PAGE_BYTES));
    } catch (RuntimeException e) {
      target.close();
      throw e;
    }
    file = target;
    inMemory.keySet().forEach(inFile::set);
    leaveMemory();
    allowance.trim();
  }

  private void leaveMemory() {
    inMemory.clear();
    allowance.add(-allowance.usedBytes());
  }

  private static long offsetOf(int number) {
    return (number - 1L) * PAGE_BYTES;
  }
}
