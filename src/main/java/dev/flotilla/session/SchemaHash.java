package dev.flotilla.session;

import static dev.flotilla.session.Backing.PAGE_BYTES;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.flotilla.pages.Header;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * A hash of the schema table's b-tree. With the header's settings, that is all that a connection
 * remembers of its database once its page cache is empty.
 *
 * <p>There is none if the connection would remember more. Virtual tables keep state of their own,
 * and the statistics of {@code ANALYZE} are loaded with the schema.
 */
final class SchemaHash {
  private static final int MAX_PAGES = 32;
  private static final byte INTERIOR = 5;
  private static final byte LEAF = 13;
  private static final int UTF_8 = 1;

  /** A longer row goes on in overflow pages, which are not followed. */
  private static final int MAX_LOCAL_ROW_BYTES = PAGE_BYTES - 35;

  /** SQLite spells both so in the schema, however they were typed. */
  private static final List<String> STATEFUL = List.of("CREATE VIRTUAL TABLE", "sqlite_stat");

  private SchemaHash() {}

  /** Of the snapshot that {@code backing} holds, which must have pages. */
  static Optional<HashCode> of(Backing backing) {
    if (Header.textEncoding(backing.header()) != UTF_8) {
      return Optional.empty();
    }
    Hasher hasher = Hashing.sha256().newHasher();
    Deque<Integer> unread = new ArrayDeque<>(List.of(1));
    for (int pages = 0; !unread.isEmpty(); pages++) {
      int number = unread.remove();
      if (pages == MAX_PAGES || number < 1 || number > backing.pageCount()) {
        return Optional.empty();
      }
      byte[] page = backing.read(number);
      int start = number == 1 ? Header.END : 0;
      hasher.putBytes(page, start, PAGE_BYTES - start);
      try {
        if (!visit(page, start, unread)) {
          return Optional.empty();
        }
      } catch (IndexOutOfBoundsException malformed) {
        return Optional.empty();
      }
    }
    return Optional.of(hasher.hash());
  }

  /** Queues a b-tree page's children. False if the page rules a hash out. */
  private static boolean visit(byte[] bytes, int start, Deque<Integer> unread) {
    ByteBuffer page = ByteBuffer.wrap(bytes);
    int cells = page.getChar(start + 3);
    if (page.get(start) == INTERIOR) {
      for (int cell = 0; cell < cells; cell++) {
        unread.add(page.getInt(page.getChar(start + 12 + 2 * cell)));
      }
      unread.add(page.getInt(start + 8));
      return true;
    }
    for (int cell = 0; cell < cells; cell++) {
      if (overflows(page, page.getChar(start + 8 + 2 * cell))) {
        return false;
      }
    }
    String text = new String(bytes, ISO_8859_1);
    return page.get(start) == LEAF && STATEFUL.stream().noneMatch(text::contains);
  }

  /** A cell starts with its row's length, seven bits to a byte. */
  private static boolean overflows(ByteBuffer page, int cell) {
    byte first = page.get(cell);
    byte second = page.get(cell + 1);
    return first < 0 && (second < 0 || ((first & 0x7f) << 7 | second) > MAX_LOCAL_ROW_BYTES);
  }
}
