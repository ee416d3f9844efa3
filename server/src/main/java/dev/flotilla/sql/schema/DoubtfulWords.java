package dev.flotilla.sql.schema;

import com.google.common.base.Ascii;
import dev.flotilla.sql.schema.FullTextIndexes.Table;
import dev.flotilla.sql.text.RegularCalls;
import dev.flotilla.sql.text.SqlTokens;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Finds the full-text indexes that may hold an earlier release's words, and that {@link
 * FullTextIndexes} cannot bring up to date. They go to the {@link IndexLists}, for their owner.
 *
 * <p>One kind has got its words from a trigger's regular expression, and their text is kept
 * nowhere. The other has reals in only some rows of an FTS4 index that cannot be compared row by
 * row.
 */
public final class DoubtfulWords {
  private final UpkeepSql sql;
  private final FullTextIndexes fullText;

  public DoubtfulWords(UpkeepSql sql) {
    this.sql = sql;
    this.fullText = new FullTextIndexes(sql);
  }

  /** All that the schema alone does not clear. */
  public List<String> suspects() {
    return find(/* readsRows= */ false);
  }

  /** Those of the suspects that their rows do not clear either. It needs the write lock. */
  public List<String> confirmed() {
    return find(/* readsRows= */ true);
  }

  /** The open transaction must have the write lock. */
  public void leaveToOwner(List<String> indexes) {
    IndexLists lists = IndexLists.read(sql);
    for (String index : indexes) {
      lists = lists.leavingToOwner(index);
    }
    lists.write(sql);
  }

  private List<String> find(boolean readsRows) {
    List<Definition> definitions = Definition.allOf("main", sql.query());
    return fullText.tables().stream()
        .filter(table -> !table.keepsContent())
        .filter(table ->
            isFedByRegularExpression(table, definitions)
                || (!table.canCompareRows() && (!readsRows || fullText.mayHoldOldReals(table))))
        .map(Table::name)
        .toList();
  }

  private static boolean isFedByRegularExpression(Table table, List<Definition> definitions) {
    // What its own content computes has been brought up to date.
    boolean contentComputes = PatternIndexes.readsRegularExpression(table.module(), definitions);
    return triggersThatFeed(table, definitions).stream()
        .anyMatch(trigger ->
            contentComputes
                ? RegularCalls.mayChangeIn(trigger)
                : PatternIndexes.readsRegularExpression(trigger, definitions));
  }

  /** The text of each trigger that names the index, or a view whose own triggers feed it. */
  private static List<String> triggersThatFeed(Table table, List<Definition> definitions) {
    Set<String> views = new HashSet<>();
    definitions.stream()
        .filter(it -> it.type().equals("view"))
        .forEach(it -> views.add(Ascii.toLowerCase(it.name())));
    List<String> triggers = new ArrayList<>();
    Queue<String> fed = new ArrayDeque<>(List.of(Ascii.toLowerCase(table.name())));
    while (!fed.isEmpty()) {
      String name = fed.remove();
      for (Definition it : definitions) {
        if (it.type().equals("trigger") && SqlTokens.words(it.sql()).contains(name)) {
          triggers.add(it.sql());
          if (views.remove(Ascii.toLowerCase(it.table()))) {
            fed.add(Ascii.toLowerCase(it.table()));
          }
        }
      }
    }
    return triggers;
  }
}
