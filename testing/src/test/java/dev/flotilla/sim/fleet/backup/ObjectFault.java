package dev.flotilla.sim.fleet.backup;

import dev.flotilla.backup.MemoryBlobs;
import java.util.Arrays;

/** What can become of one object in a store. */
public enum ObjectFault {
  REMOVED,
  DAMAGED,
  UNREADABLE;

  /** Gives a way to undo it. */
  public Runnable strike(MemoryBlobs store, String path) {
    byte[] object = store.objects.get(path);
    switch (this) {
      case REMOVED -> store.objects.remove(path);
      case DAMAGED -> {
        byte[] damaged = Arrays.copyOf(object, Math.max(object.length, 1));
        damaged[damaged.length / 2] ^= 1;
        store.objects.put(path, damaged);
      }
      case UNREADABLE -> store.unreadable.add(path);
    }
    return () -> {
      store.objects.put(path, object);
      store.unreadable.remove(path);
    };
  }
}
