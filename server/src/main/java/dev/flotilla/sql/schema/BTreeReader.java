package dev.flotilla.sql.schema;

import dev.flotilla.pages.Header;
import dev.flotilla.sql.text.TextTally;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Reads the records of a b-tree in SQLite's file format, in their order. Where the pages make no
 * sense, it throws as a {@link ByteBuffer} does when it is read out of its bounds.
 */
public final class BTreeReader {
  /** No page lies this far below its root. */
  private static final int DEPTHS = 22;

  private static final byte INDEX_INTERIOR = 2;
  private static final byte TABLE_INTERIOR = 5;
  private static final byte TABLE_LEAF = 13;
  private static final int MAX_RECORD_BYTES = 16 << 20;

  /** Where the pages come from. */
  public interface Pages {
    /** The page's bytes must last until the next page of the same depth is read. */
    ByteBuffer read(int number, int depth);
  }

  private final Pages pages;
  private final int usableBytes;

  public BTreeReader(Pages pages, byte[] header) {
    this.pages = pages;
    this.usableBytes = Header.usableBytes(header);
  }

  /** Each record starts at 0 in its buffer, which lasts only for the call. */
  public void forEach(int rootPage, Consumer<ByteBuffer> records) {
    walk(rootPage, 0, records);
  }

  private void walk(int number, int depth, Consumer<ByteBuffer> records) {
    if (depth + 1 >= DEPTHS) {
      throw new IndexOutOfBoundsException(depth);
    }
    ByteBuffer page = pages.read(number, depth);
    int start = number == 1 ? Header.END : 0;
    byte kind = page.get(start);
    boolean interior = kind == INDEX_INTERIOR || kind == TABLE_INTERIOR;
    for (int cell = 0, cells = page.getChar(start + 3); cell < cells; cell++) {
      page.position(page.getChar(start + (interior ? 12 : 8) + 2 * cell));
      if (interior) {
        walk(page.getInt(), depth + 1, records);
      }
      if (kind != TABLE_INTERIOR) {
        records.accept(recordOf(page, kind == TABLE_LEAF, depth));
      }
    }
    if (interior) {
      walk(page.getInt(start + 8), depth + 1, records);
    }
  }

  private ByteBuffer recordOf(ByteBuffer cell, boolean hasRowid, int depth) {
    long length = varint(cell);
    if (hasRowid) {
      varint(cell);
    }
    // How a long record is divided between its cell and overflow pages.
    int maxLocal = hasRowid ? usableBytes - 35 : (usableBytes - 12) * 64 / 255 - 23;
    int minLocal = (usableBytes - 12) * 32 / 255 - 23;
    if (length <= maxLocal) {
      return cell.slice(cell.position(), (int) length);
    }
    if (length > MAX_RECORD_BYTES) {
      throw new IndexOutOfBoundsException(length);
    }
    new TextTally().addBytes(Character.BYTES * length);
    int local = minLocal + (int) ((length - minLocal) % (usableBytes - Integer.BYTES));
    local = local <= maxLocal ? local : minLocal;
    ByteBuffer whole = ByteBuffer.allocate((int) length).put(cell.slice(cell.position(), local));
    for (int next = cell.getInt(cell.position() + local); whole.hasRemaining(); ) {
      ByteBuffer overflow = pages.read(next, depth + 1);
      next = overflow.getInt();
      whole.put(overflow.limit(Math.min(usableBytes, Integer.BYTES + whole.remaining())));
    }
    return whole.flip();
  }

  public static long varint(ByteBuffer in) {
    long value = 0;
    for (int index = 0; index < 8; index++) {
      byte next = in.get();
      value = value << 7 | (next & 0x7f);
      if (next >= 0) {
        return value;
      }
    }
    return value << 8 | (in.get() & 0xff);
  }

  /** The length of a text or a blob of this serial type. */
  public static int lengthOf(long serialType) {
    return (int) (serialType - 12) / 2;
  }

  /** The length of an integer of this serial type, or of NULL. */
  public static int integerBytes(long serialType) {
    return switch ((int) serialType) {
      case 1, 2, 3, 4 -> (int) serialType;
      case 5 -> 6;
      case 6 -> 8;
      default -> 0;
    };
  }

  /** The integer of this serial type at an offset. NULL counts as 0. */
  public static long integer(ByteBuffer record, int offset, long serialType) {
    int bytes = integerBytes(serialType);
    long value = bytes > 0 ? record.get(offset) : serialType == 9 ? 1 : 0;
    for (int index = 1; index < bytes; index++) {
      value = value << 8 | (record.get(offset + index) & 0xff);
    }
    return value;
  }
}
