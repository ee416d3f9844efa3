package dev.flotilla.sim;

import dev.flotilla.storage.Shelf;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A simulated disk's shelf. */
public final class MemoryShelf implements Shelf {
  private final Map<String, ByteArrayOutputStream> drafts = new HashMap<>();
  private final Map<String, byte[]> files = new TreeMap<>();

  @Override
  public List<String> names() {
    return List.copyOf(files.keySet());
  }

  @Override
  public OutputStream draft(String name) {
    drafts.put(name, new ByteArrayOutputStream());
    return drafts.get(name);
  }

  @Override
  public void publish(String name) {
    files.put(name, drafts.remove(name).toByteArray());
  }

  @Override
  public void delete(String name) {
    drafts.remove(name);
    files.remove(name);
  }

  public InputStream open(String name) {
    return new ByteArrayInputStream(files.get(name));
  }
}
