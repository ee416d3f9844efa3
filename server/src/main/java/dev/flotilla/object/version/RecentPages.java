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

  /** Of the version that these changes make. It has none unless commits have lately overlapped. */
  static RecentPages after(Version.Changes changes) {
    RecentPages before = changes.previous().recent;
    boolean isBusy = before != NONE || changes.previous().changes != null;
    if (!isBusy || changes.spill() != null || changes.count() > SLOTS) {
      return NONE;
    }
    @Nullable Slot[] slots = before.slots.clone();
    for (int i = 0; i < changes.count(); i++) {
      int number = changes.numbers()[i];
      slots[number % SLOTS] = new Slot(number, changes.pages()[i]);
    }
    return new RecentPages(slots);
  }

  @Nullable Page find(int number) {
    Slot slot = slots[number % SLOTS];
    return slot != null && slot.number == number ? slot.page : null;
  }
}
