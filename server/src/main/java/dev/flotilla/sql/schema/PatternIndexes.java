package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import dev.flotilla.sql.text.SqlTokens;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexes whose entries may depend on a regular expression. For {@link
 * UpgradeNeed#PATTERNS} a {@code LIKE} or a {@code GLOB} counts too.
 */
public final class PatternIndexes {
  private static final Set<String> WILDCARD_FUNCTIONS = Set.of("like", "glob");
  private static final Set<String> REGULAR_FUNCTIONS =
      Set.of("regexp", "regexp_like", "regexp_substr", "regexp_capture", "regexp_replace");

  private PatternIndexes() {}

  public static List<String> namesIn(List<Definition> definitions, UpgradeNeed need) {
    Predicate<Set<String>> hasPattern =
        words ->
            !Collections.disjoint(words, REGULAR_FUNCTIONS)
                || (need == UpgradeNeed.PATTERNS
                    && !Collections.disjoint(words, WILDCARD_FUNCTIONS));
    Map<String, TableColumns> tables = new HashMap<>();
    for (Definition table : definitions) {
      if (table.isOrdinaryTable() && hasPattern.test(SqlTokens.words(table.sql()))) {
        tables.put(Ascii.toLowerCase(table.name()), new TableColumns(table.name(), table.sql()));
      }
    }
    return definitions.stream()
        .filter(Definition::isIndex)
        .filter(it -> restsOn(hasPattern, it, tables.get(Ascii.toLowerCase(it.table()))))
        .map(Definition::name)
        .toList();
  }

  /** {@code table} is null if the table's own definition has no pattern. */
  private static boolean restsOn(
      Predicate<Set<String>> hasPattern, Definition index, @Nullable TableColumns table) {
    Set<String> words = SqlTokens.words(index.sql());
    return hasPattern.test(words)
        || (table != null
            && table
                .expressionsBehind(index.sql().isEmpty() ? table.constrained() : words)
                .map(SqlTokens::words)
                .anyMatch(hasPattern));
  }
}
