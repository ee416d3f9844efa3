package dev.flotilla.sqlite;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's open files, by a small number that C can hold. */
final class OpenFiles {
  private final List<@Nullable VfsFile> slots = new ArrayList<>(1);

  boolean isEmpty() {
    return slots.isEmpty();
  }

  int add(VfsFile file) {
    int slot = slots.indexOf(null);
    if (slot < 0) {
      slots.add(file);
      return slots.size() - 1;
    }
    slots.set(slot, file);
    return slot;
  }

  VfsFile get(int slot) {
    return requireNonNull(slots.get(slot));
  }

  VfsFile remove(int slot) {
    return requireNonNull(slots.set(slot, null));
  }
}
