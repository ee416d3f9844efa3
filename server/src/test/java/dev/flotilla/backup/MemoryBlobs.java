package dev.flotilla.backup;

import dev.flotilla.backup.blob.BlobStore;
import dev.flotilla.runtime.Failure.Code;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/** A store that can be down, and has a clock of its own. */
public final class MemoryBlobs implements BlobStore {
  public final NavigableMap<String, byte[]> objects = new ConcurrentSkipListMap<>();
  private final Map<String, Long> written = new HashMap<>();

  /** Their reads fail as in an outage, which is how stores report rot, until they are put again. */
  public final Set<String> unreadable = ConcurrentHashMap.newKeySet();

  public long nowMillis;
  public boolean isDown;
  public int pageObjects = 1_000;
  public Runnable beforeCall = () -> {};

  /** The next put stores its object, and fails all the same. */
  public boolean losesNextAnswer;

  @Override
  public void put(String folder, String name, byte[] content) {
    checkUp();
    objects.put(folder + "/" + name, content);
    unreadable.remove(folder + "/" + name);
    written.put(folder + "/" + name, nowMillis);
    if (losesNextAnswer) {
      losesNextAnswer = false;
      throw Code.UNAVAILABLE.because("no answer");
    }
  }

  @Override
  public byte[] get(String folder, String name) {
    checkUp();
    if (unreadable.contains(folder + "/" + name) && objects.containsKey(folder + "/" + name)) {
      throw Code.UNAVAILABLE.because("please reduce your request rate");
    }
    return Optional.ofNullable(objects.get(folder + "/" + name))
        .orElseThrow(() -> Code.NOT_FOUND.because("the backup lacks " + folder + "/" + name));
  }

  @Override
  public boolean has(String folder, String name) {
    checkUp();
    return objects.containsKey(folder + "/" + name);
  }

  @Override
  public Stream<Listed> list(String folder, String after) {
    checkUp();
    return objects.subMap(folder + "/" + after, false, folder + "0", false).entrySet().stream()
        .map(it ->
            new Listed(
                it.getKey().substring(folder.length() + 1),
                it.getValue().length,
                written.getOrDefault(it.getKey(), 0L)));
  }

  @Override
  public Page listPage(String folder, String after) {
    List<Listed> rest = list(folder, after).limit(pageObjects + 1L).toList();
    return new Page(rest.stream().limit(pageObjects).toList(), rest.size() <= pageObjects);
  }

  @Override
  public void delete(String folder, List<String> names) {
    checkUp();
    names.forEach(name -> objects.remove(folder + "/" + name));
  }

  public List<String> names(String part) {
    return objects.keySet().stream().filter(name -> name.contains(part)).toList();
  }

  private void checkUp() {
    beforeCall.run();
    if (isDown) {
      throw Code.UNAVAILABLE.because("the store is down");
    }
  }
}
