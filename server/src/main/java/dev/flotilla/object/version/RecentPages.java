package dev.flotilla.object.version;

import dev.flotilla.pages.Page;
import org.jspecify.annotations.Nullable;

/**
 * The pages that a busy database has lately written, as one of its versions has them. It is
 * immutable.
 *
 * <p>The cache has only a page's last stored version. Where commits follow each other closely, one
 * would often take a page from under a reader, which would then have to ask the store for it. These
 * are the pages that commits take, and reading them needs no lock either.
 */
final class RecentPages {
  private static final int SLOTS = 128;

  static final RecentPages NONE = new RecentPages(new Slot[SLOTS]);

  private record Slot(int number, Page page) {}

  private final @Nullable Slot[] slots;

  private RecentPages(@Nullable Slot[] slots) {
    this.slots = slots;
  }

  /** After a commit of the first {@code count} of these pages. A large one leaves none. */
  RecentPages with(int[] numbers, Page[] pages, int count) {
    if (count > SLOTS) {
      return NONE;
    }
    @Nullable Slot[] next = slots.clone();
    for (int i = 0; i < count; i++) {
      next[numbers[i] % SLOTS] = new Slot(numbers[i], pages[i]);
    }
    return new RecentPages(next);
  }

  @Nullable Page find(int number) {
    Slot slot = slots[number % SLOTS];
    return slot != null && slot.number == number ? slot.page : null;
  }
}
