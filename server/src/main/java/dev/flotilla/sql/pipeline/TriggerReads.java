package dev.flotilla.sql.pipeline;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import dev.flotilla.sql.schema.Definition;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.TextWork;
import dev.flotilla.sql.text.TriggerText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a trigger may have read so far, besides {@code NEW} and {@code OLD}, as its text tells. */
final class TriggerReads {
  /** A table or a column, and what stands before its dot, if anything does. */
  private record Name(String qualifier, String name) {}

  /** The names in each statement's queries, which may give a table any alias. */
  private final List<Set<String>> queried = new ArrayList<>();

  /** By table, the columns that are read from the very rows that a statement changes. */
  private final SetMultimap<String, String> ofChangedRows = HashMultimap.create();

  private final List<Definition> views;
  private final TextTally tally = new TextTally();

  TriggerReads(List<Definition> schema) {
    this.views = schema.stream().filter(it -> it.type().equals("view")).toList();
  }

  /** With no column, it asks whether the table has been queried. Names are in lower case. */
  boolean has(String table, String column) {
    TextWork.current().step(queried.size());
    return ofChangedRows.containsEntry(table, column)
        || queried.stream()
            .anyMatch(it -> it.contains(table) && (column.isEmpty() || it.contains(column)));
  }

  void addAll(TriggerText trigger) {
    addQueries(trigger.head());
    trigger.statements().forEach(this::addInputs);
    trigger.statements().forEach(this::addCondition);
  }

  void addQueries(String text) {
    addQuery(namesFrom("SELECT", text));
  }

  private void addQuery(Set<Name> names) {
    Set<String> direct =
        names.stream()
            .filter(it -> !Set.of("new", "old").contains(it.qualifier()))
            .map(Name::name)
            .collect(toSet());
    queried.add(ImmutableSet.copyOf(Traverser.forGraph(this::namesInView).breadthFirst(direct)));
    queried.getLast().forEach(tally::add);
  }

  private List<String> namesInView(String name) {
    TextWork.current().step(views.size());
    return views.stream()
        .filter(it -> Ascii.equalsIgnoreCase(it.name(), name))
        .flatMap(it -> namesFrom("SELECT", it.sql()).stream())
        .map(Name::name)
        .toList();
  }

  /** What can give a statement another result on its own output: its queries and its values. */
  void addInputs(String statement) {
    addQueries(statement);
    for (SetClause set : SetClause.in(statement)) {
      Set<Name> values =
          namesIn(new SqlTokens(String.join(", ", ImmutableSet.copyOf(set.values().values()))));
      addOfChangedRows(set.table(), values);
      Set<Name> joined = namesFrom("FROM", statement);
      if (!joined.isEmpty()) {
        addQuery(Sets.union(joined, values));
      }
    }
  }

  /** A condition on each row by itself finds no further rows, unless a later statement writes. */
  void addCondition(String statement) {
    SqlTokens tokens = new SqlTokens(statement);
    Set<Name> names = namesFrom("WHERE", statement);
    if (tokens.skip("DELETE", "FROM")) {
      addOfChangedRows(tokens.nextName(), names);
    }
    SetClause.in(statement).forEach(it -> addOfChangedRows(it.table(), names));
  }

  private void addOfChangedRows(String table, Set<Name> names) {
    names.stream()
        .filter(it -> it.qualifier().isEmpty() || it.qualifier().equals(table))
        .forEach(it -> ofChangedRows.put(table, it.name()));
  }

  private static Set<Name> namesFrom(String keyword, String text) {
    Set<Name> names = new HashSet<>();
    for (SqlTokens tokens = new SqlTokens(text); !tokens.isAt(""); tokens.next()) {
      if (tokens.isAt(keyword)) {
        names.addAll(namesIn(tokens));
      }
    }
    return names;
  }

  /** Those of tables and columns, up to the end of the bracket in which it starts. */
  private static Set<Name> namesIn(SqlTokens tokens) {
    Set<Name> names = new HashSet<>();
    for (int depth = 0; !tokens.isAt("") && (depth > 0 || !tokens.isAt(")")); ) {
      if (tokens.skip("(")) {
        depth++;
      } else if (tokens.skip(")")) {
        depth--;
      } else {
        String name = tokens.nextName();
        if (tokens.skip(".")) {
          names.add(new Name(name, tokens.nextName()));
        } else if (!tokens.isAt("(") && !name.isEmpty()) {
          names.add(new Name("", name));
        }
      }
    }
    return names;
  }
}
