package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import dev.flotilla.sql.text.SqlTokens;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexes whose entries may depend on a {@code LIKE} or a {@code GLOB}. Release 0.3.0, in
 * which no pattern matched a blob, can have left no other index stale.
 */
public final class PatternIndexes {
  private PatternIndexes() {}

  public static List<String> namesIn(List<Definition> definitions) {
    Map<String, TableColumns> tables = new HashMap<>();
    for (Definition table : definitions) {
      if (table.isOrdinaryTable() && hasPattern(SqlTokens.words(table.sql()))) {
        tables.put(Ascii.toLowerCase(table.name()), new TableColumns(table.name(), table.sql()));
      }
    }
    return definitions.stream()
        .filter(it -> it.isIndex() && restsOnPattern(it, tables.get(Ascii.toLowerCase(it.table()))))
        .map(Definition::name)
        .toList();
  }

  /** {@code table} is null if the table's own definition has no pattern. */
  private static boolean restsOnPattern(Definition index, @Nullable TableColumns table) {
    Set<String> words = SqlTokens.words(index.sql());
    return hasPattern(words)
        || (table != null
            && table.hasPatternBehind(index.sql().isEmpty() ? table.constrained() : words));
  }

  static boolean hasPattern(Set<String> words) {
    return words.contains("like") || words.contains("glob");
  }
}
