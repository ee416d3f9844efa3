package dev.flotilla.backup.archive;

import dev.flotilla.runtime.Failure;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * The places in which one job looks for a shard whose note may be lost. See {@link ShardPlaces}.
 *
 * @param regions those whose places it searches, besides the main one
 * @param silent a place that has failed may have taken a minute to, so it is not asked again
 */
public record PlaceSearch(List<String> regions, Map<String, Failure> silent) {
  PlaceSearch(Collection<String> regions) {
    this(regions.stream().sorted().toList(), new ConcurrentHashMap<>());
  }

  <T> T ask(String place, Supplier<T> question) {
    Failure earlier = silent.get(place);
    if (earlier != null) {
      throw earlier;
    }
    try {
      return question.get();
    } catch (Failure failure) {
      silent.put(place, failure);
      throw failure;
    }
  }
}
