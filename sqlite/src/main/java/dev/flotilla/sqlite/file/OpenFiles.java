package dev.flotilla.sqlite.file;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection's open files, by a small number that C can hold. */
public final class OpenFiles {
  private final List<@Nullable VfsFile> slots = new ArrayList<>(1);

  public boolean isEmpty() {
    return slots.isEmpty();
  }

  public int add(VfsFile file) {
    int slot = slots.indexOf(null);
    if (slot < 0) {
      slots.add(file);
      return slots.size() - 1;
    }
    slots.set(slot, file);
    return slot;
  }

  public VfsFile get(int slot) {
    return requireNonNull(slots.get(slot));
  }

  public VfsFile remove(int slot) {
    return requireNonNull(slots.set(slot, null));
  }
}
