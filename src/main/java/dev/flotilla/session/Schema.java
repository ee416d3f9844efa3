package dev.flotilla.session;

import static dev.flotilla.session.Backing.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.flotilla.pages.Header;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * Reads the schema table straight from its b-tree, with no connection.
 *
 * <p>A schema is <em>plain</em> if its rows are all that a connection keeps of the database between
 * transactions, cached pages aside. With a virtual table or the statistics of {@code ANALYZE} it
 * also keeps some of the data, and SQLite does not notice when that changes.
 */
final class Schema {
  private static final byte INTERIOR = 5;
  private static final byte LEAF = 13;
  private static final int UTF_8 = 1;
  private static final int MAX_DEPTH = 20;
  private static final int MAX_BYTES = 16 << 20;

  // How SQLite divides a long row between its cell and overflow pages.
  private static final int MAX_LOCAL_BYTES = PAGE_BYTES - 35;
  private static final int MIN_LOCAL_BYTES = (PAGE_BYTES - 12) * 32 / 255 - 23;
  private static final int OVERFLOW_BYTES = PAGE_BYTES - Integer.BYTES;

  private final Backing backing;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private long bytesLeft = MAX_BYTES;

  private Schema(Backing backing) {
    this.backing = backing;
  }

  /** A hash of the rows, if the schema is plain. {@code backing} must hold a snapshot. */
  static Optional<HashCode> hashIfPlain(Backing backing) {
    Schema schema = new Schema(backing);
    try {
      boolean plain =
          backing.pageCount() == 0
              || (Header.textEncoding(backing.header()) <= UTF_8 && schema.visit(1, 0));
      return plain ? Optional.of(schema.hasher.hash()) : Optional.empty();
    } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
      return Optional.empty(); // It is malformed, as SQLite will say.
    }
  }

  private boolean visit(int number, int depth) {
    ByteBuffer page = page(number);
    int start = number == 1 ? Header.END : 0;
    int cells = page.getChar(start + 3);
    if (page.get(start) == INTERIOR && depth < MAX_DEPTH) {
      for (int cell = 0; cell < cells; cell++) {
        if (!visit(page.getInt(page.getChar(start + 12 + 2 * cell)), depth + 1)) {
          return false;
        }
      }
      return visit(page.getInt(start + 8), depth + 1);
    }
    boolean plain = page.get(start) == LEAF;
    for (int cell = 0; plain && cell < cells; cell++) {
      ByteBuffer row = row(page.position(page.getChar(start + 8 + 2 * cell)));
      hasher.putInt(row.remaining()).putBytes(row.duplicate());
      plain = isPlain(row);
    }
    return plain;
  }

  private ByteBuffer row(ByteBuffer cell) {
    long length = varint(cell);
    varint(cell); // The rowid.
    if (length <= MAX_LOCAL_BYTES) {
      return cell.slice(cell.position(), (int) length);
    }
    ByteBuffer row = ByteBuffer.allocate((int) Math.min(length, MAX_BYTES));
    int local = MIN_LOCAL_BYTES + (int) ((length - MIN_LOCAL_BYTES) % OVERFLOW_BYTES);
    local = local <= MAX_LOCAL_BYTES ? local : MIN_LOCAL_BYTES;
    row.put(cell.slice(cell.position(), local));
    for (int next = cell.getInt(cell.position() + local); row.position() < length; ) {
      ByteBuffer overflow = page(next);
      next = overflow.getInt(0);
      row.put(overflow.slice(Integer.BYTES, Math.min(OVERFLOW_BYTES, row.remaining())));
    }
    return row.flip();
  }

  /** A row starts with its type, name, table and root page. A virtual table has no root page. */
  private static boolean isPlain(ByteBuffer row) {
    int body = (int) varint(row);
    int typeBytes = textBytes(varint(row));
    int nameBytes = textBytes(varint(row));
    int tableBytes = textBytes(varint(row));
    long rootType = varint(row);
    boolean noRoot =
        rootType == 0
            || rootType == 8
            || (rootType == 1 && row.get(body + typeBytes + nameBytes + tableBytes) == 0);
    return !text(row, body, typeBytes).equals("table")
        || !(noRoot || text(row, body + typeBytes, nameBytes).startsWith("sqlite_stat"));
  }

  private ByteBuffer page(int number) {
    bytesLeft -= PAGE_BYTES;
    if (number < 1 || number > backing.pageCount() || bytesLeft < 0) {
      throw new IndexOutOfBoundsException(number);
    }
    return ByteBuffer.wrap(backing.read(number));
  }

  private static int textBytes(long serialType) {
    return (int) (serialType - 12) / 2;
  }

  private static String text(ByteBuffer row, int offset, int bytes) {
    return ISO_8859_1.decode(row.slice(offset, bytes)).toString();
  }

  private static long varint(ByteBuffer in) {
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
}
