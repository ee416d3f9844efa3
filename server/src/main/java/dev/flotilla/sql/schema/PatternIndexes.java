package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import dev.flotilla.sql.text.RegularCalls;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the indexes whose entries may depend on the edition of a regular expression. For {@link
 * UpgradeNeed#PATTERNS} a {@code LIKE} or a {@code GLOB} counts too.
 */
public final class PatternIndexes {
  private static final Set<String> WILDCARD_FUNCTIONS = Set.of("like", "glob");

  private PatternIndexes() {}

  public static List<String> namesIn(List<Definition> definitions, UpgradeNeed need) {
    Predicate<String> hasPattern =
        sql ->
            RegularCalls.mayChangeIn(sql)
                || (need == UpgradeNeed.PATTERNS
                    && !Collections.disjoint(SqlTokens.words(sql), WILDCARD_FUNCTIONS));
    Map<String, TableColumns> tables = new HashMap<>();
    TextTally tally = new TextTally();
    for (Definition table : definitions) {
      if (table.isOrdinaryTable() && hasPattern.test(table.sql())) {
        TableColumns columns = new TableColumns(table.name(), table.sql());
        tally.addBytes(columns.heapBytes());
        tables.put(Ascii.toLowerCase(table.name()), columns);
      }
    }
    return definitions.stream()
        .filter(Definition::isIndex)
        .filter(it -> restsOn(hasPattern, it, tables.get(Ascii.toLowerCase(it.table()))))
        .map(Definition::name)
        .toList();
  }

  /**
   * Whether this SQL names a view or a table that computes with one, if only through other views.
   */
  static boolean readsRegularExpression(String sql, List<Definition> definitions) {
    Map<String, Definition> unseen = new HashMap<>();
    definitions.stream()
        .filter(it -> it.isOrdinaryTable() || it.type().equals("view"))
        .forEach(it -> unseen.put(Ascii.toLowerCase(it.name()), it));
    for (Queue<String> texts = new ArrayDeque<>(List.of(sql)); !texts.isEmpty(); ) {
      String text = texts.remove();
      if (RegularCalls.mayChangeIn(text)) {
        return true;
      }
      for (String word : SqlTokens.words(text)) {
        Definition source = unseen.remove(word);
        if (source != null) {
          computationsOf(source).forEach(texts::add);
        }
      }
    }
    return false;
  }

  private static Stream<String> computationsOf(Definition source) {
    return source.isOrdinaryTable()
        ? new TableColumns(source.name(), source.sql())
            .expressionsBehind(SqlTokens.words(source.sql()))
        : Stream.of(source.sql());
  }

  /** {@code table} is null if the table's own definition has no pattern. */
  private static boolean restsOn(
      Predicate<String> hasPattern, Definition index, @Nullable TableColumns table) {
    Set<String> words = SqlTokens.words(index.sql());
    return hasPattern.test(index.sql())
        || (table != null
            && table
                .expressionsBehind(index.sql().isEmpty() ? table.constrained() : words)
                .anyMatch(hasPattern));
  }
}
