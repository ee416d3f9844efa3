package dev.flotilla.sql.alter;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.Lists;
import dev.flotilla.sql.connection.Runner;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.schema.IndexLists;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * A change of the schema in a database that has {@link IndexLists}, which must follow it. An index
 * leaves them once it is built anew, and that of a constraint is renamed along with its table.
 *
 * @param rebuilt the full-text index that the statement rebuilds or empties, if that is all it does
 * @param start has the runner start the tenant's statement again
 */
record IndexListUpdate(Optional<String> rebuilt, Runnable start) implements CompoundStatement {
  @Override
  public boolean runParts(Runner runner, OwnStatements sql) {
    Map<String, Integer> before = rootPages(runner.upkeep().definitions());
    start.run();
    Set<String> built = runner.started().traits().builtIndexes();
    if (!runner.advance()) {
      runner.dropUnstarted();
      return false;
    }
    List<Definition> definitions = runner.upkeep().definitions();
    HashBiMap<String, Integer> after = rootPages(definitions);
    IndexLists lists = IndexLists.in(Lists.transform(definitions, Definition::sql));
    IndexLists updated =
        lists.replacing(name -> {
          if (after.containsKey(name)) {
            boolean isNew =
                built.contains(name)
                    || rebuilt.equals(Optional.of(Ascii.toLowerCase(name)))
                    || !before.containsKey(name);
            return isNew ? Optional.empty() : Optional.of(name);
          }
          return Optional.of(after.inverse().getOrDefault(before.get(name), name));
        });
    if (!updated.equals(lists)) {
      updated.write(sql.upkeep());
    }
    return true;
  }

  private static HashBiMap<String, Integer> rootPages(List<Definition> definitions) {
    HashBiMap<String, Integer> rootPages = HashBiMap.create();
    definitions.stream()
        .filter(Definition::isIndex)
        .forEach(index -> rootPages.forcePut(index.name(), index.rootPage()));
    // A full-text index has no b-tree of its own, so that of its words stands for it.
    Set<String> virtual =
        definitions.stream()
            .filter(Definition::isVirtualTable)
            .map(Definition::name)
            .collect(toSet());
    for (Definition table : definitions) {
      String owner = table.name().replaceFirst("_(data|segdir)$", "");
      if (table.isOrdinaryTable() && virtual.contains(owner)) {
        rootPages.forcePut(owner, table.rootPage());
      }
    }
    return rootPages;
  }
}
