package dev.flotilla.check.judge;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.flotilla.check.history.Operation.Create;
import dev.flotilla.check.history.Operation.Delete;
import dev.flotilla.check.history.Operation.Name;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Every generation of every name. The workload gives a name only a few. */
final class NameGenerations {
  private record Generation(Name name, int number) {}

  private final ListMultimap<Name, Life> byName =
      MultimapBuilder.linkedHashKeys().arrayListValues().build();
  private final Map<String, Life> byId = new HashMap<>();

  NameGenerations(List<Create> creates, List<Delete> deletes) {
    Map<Generation, List<Create>> births =
        creates.stream()
            .collect(
                groupingBy(
                    each -> new Generation(each.name(), each.generation()),
                    LinkedHashMap::new,
                    toList()));
    Map<Generation, List<Delete>> deaths =
        deletes.stream()
            .collect(groupingBy(each -> new Generation(each.name(), each.generation())));
    births.forEach((generation, attempts) -> {
      Life life = Life.of(generation.name(), attempts, deaths.getOrDefault(generation, List.of()));
      byName.put(life.name(), life);
      life.ids().forEach(id -> byId.putIfAbsent(id, life));
    });
  }

  Collection<Life> all() {
    return byName.values();
  }

  List<Life> named(Name name) {
    return byName.get(name);
  }

  /** The first generation whose create gave this id, or null. */
  @Nullable Life withId(String id) {
    return byId.get(id);
  }
}
