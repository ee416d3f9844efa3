package dev.flotilla.host.read;

import org.jspecify.annotations.Nullable;

/**
 * Some of a database's pages, by number. It never changes: a change makes a new tree that shares
 * all but one path. So a read on any thread keeps its version for as long as it likes, with no
 * lock.
 */
final class PageTree {
  private static final int BITS = 6;
  private static final int WIDTH = 1 << BITS;

  static final PageTree EMPTY = new PageTree(null, 0, 0);

  /** Arrays of arrays, down to the pages' bytes. */
  private final @Nullable Object root;

  /** The low bits of a page's number that the levels cover. */
  private final int bits;

  private final int size;

  private PageTree(@Nullable Object root, int bits, int size) {
    this.root = root;
    this.bits = bits;
    this.size = size;
  }

  int size() {
    return size;
  }

  byte @Nullable [] get(int number) {
    Object node = covers(number) ? root : null;
    for (int shift = bits - BITS; node != null && shift >= 0; shift -= BITS) {
      node = ((@Nullable Object[]) node)[slot(number, shift)];
    }
    return (byte[]) node;
  }

  /** A null page is taken out. */
  PageTree with(int number, byte @Nullable [] page) {
    if (!covers(number)) {
      @Nullable Object[] above = new Object[WIDTH];
      above[0] = root;
      return new PageTree(above, bits + BITS, size).with(number, page);
    }
    int added = (page == null ? 0 : 1) - (get(number) == null ? 0 : 1);
    return new PageTree(with(root, bits - BITS, number, page), bits, size + added);
  }

  private static @Nullable Object with(
      @Nullable Object node, int shift, int number, byte @Nullable [] page) {
    if (shift < 0) {
      return page;
    }
    @Nullable Object[] children = node == null ? new Object[WIDTH] : ((Object[]) node).clone();
    int slot = slot(number, shift);
    children[slot] = with(children[slot], shift - BITS, number, page);
    return children;
  }

  private boolean covers(int number) {
    return (long) number >>> bits == 0;
  }

  private static int slot(int number, int shift) {
    return (number >>> shift) & (WIDTH - 1);
  }
}
