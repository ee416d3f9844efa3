package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.toCollection;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Sets;
import dev.flotilla.sql.text.SetClause;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.TextWork;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells what may rely on the values that a table's stored columns have now: indexes, constraints,
 * triggers and virtual tables. It goes by the words of their definitions, and errs on the side of
 * yes.
 */
public final class StoredValueCopies {
  private static final int MAX_SEARCHED_CHARS = 128;
  private static final Pattern PICKS_THE_ROW =
      Pattern.compile("(?i) WHERE \\S+ = (old|new) \\. \\S+ ;");
  private static final Pattern CONDITION =
      Pattern.compile("(?i) (WHEN|WHERE|HAVING|JOIN|LIMIT|RAISE|IIF|IF) ");

  /** A trigger, view or virtual table. All but its SQL is in lower case. */
  private record Reader(String name, String table, String sql, Set<String> words) {
    boolean has(String word) {
      TextWork.current().step(word.length());
      return words.contains(word);
    }
  }

  private final TextTally tally = new TextTally();

  private final List<Reader> triggers = new ArrayList<>();
  private final ListMultimap<String, String> indexesByTable = ArrayListMultimap.create();
  private final ListMultimap<String, Reader> triggersByTable = ArrayListMultimap.create();
  private final ListMultimap<String, Reader> viewsByWord = ArrayListMultimap.create();
  private final ListMultimap<String, Reader> virtualTablesByWord = ArrayListMultimap.create();
  private final Map<String, Reader> virtualTables = new HashMap<>();

  /** By table, those on either side of a foreign key. */
  private final ListMultimap<String, String> keyColumns = ArrayListMultimap.create();

  public StoredValueCopies(Iterable<Definition> definitions) {
    for (Definition definition : definitions) {
      if (definition.isIndex()) {
        indexesByTable.put(Ascii.toLowerCase(definition.table()), definition.sql());
      } else if (!definition.isOrdinaryTable()) {
        addReader(definition);
      } else if (Ascii.toUpperCase(definition.sql()).contains("REFERENCES")) {
        var keys = new TableColumns(definition.name(), definition.sql()).keyColumns();
        keys.values().forEach(tally::add);
        keyColumns.putAll(keys);
      }
    }
  }

  private void addReader(Definition definition) {
    Reader reader =
        new Reader(
            Ascii.toLowerCase(definition.name()),
            Ascii.toLowerCase(definition.table()),
            definition.sql(),
            SqlTokens.words(definition.sql()));
    reader.words().forEach(tally::add);
    switch (definition.type()) {
      case "view" -> reader.words().forEach(word -> viewsByWord.put(word, reader));
      case "trigger" -> {
        // The triggers that Flotilla has added only refuse writes.
        if (!reader.name().startsWith("flotilla: ")) {
          triggers.add(reader);
          triggersByTable.put(reader.table(), reader);
        }
      }
      default -> {
        virtualTables.put(reader.name(), reader);
        reader.words().forEach(word -> virtualTablesByWord.put(word, reader));
      }
    }
  }

  /** Whether a change that no trigger and no foreign key hears of could leave a copy behind. */
  public boolean mayExist(TableColumns columns) {
    String table = Ascii.toLowerCase(columns.table());
    List<String> stored =
        columns.stored().stream().mapToObj(columns::name).map(Ascii::toLowerCase).toList();
    Set<String> views = viewsOver(table);
    return !Collections.disjoint(Set.copyOf(stored), keyColumns.get(table))
        || virtualTables.values().stream().anyMatch(reader -> mentionsAny(reader, List.of(table)))
        || Stream.concat(triggers.stream(), virtualTables.values().stream())
            .anyMatch(
                reader -> mentionsAny(reader, stored) || readsWithoutNames(reader, table, views));
  }

  /**
   * Even within a word. A search takes the product of both lengths, so it is for a name's start.
   */
  private static boolean mentionsAny(Reader reader, List<String> names) {
    String text = Ascii.toLowerCase(reader.sql());
    for (String name : names) {
      TextWork.current().step(text.length());
      if (text.contains(Ascii.truncate(name, MAX_SEARCHED_CHARS, ""))) {
        return true;
      }
    }
    return false;
  }

  /** The stored columns that an UPDATE of another column could part from what relies on them. */
  public BitSet reliedOn(TableColumns columns) {
    String table = Ascii.toLowerCase(columns.table());
    Set<String> words = new HashSet<>(columns.constrained());
    words.addAll(keyColumns.get(table));
    for (String index : indexesByTable.get(table)) {
      words.addAll(SqlTokens.words(index.substring(TableText.atFirstColumn(index).start())));
    }
    BitSet found = columns.storedBehind(words);
    found.or(unfollowed(columns, trigger -> isForAnyColumn(trigger) && hasNoCondition(trigger)));
    return found;
  }

  /**
   * The columns that even an UPDATE which sets their inputs, to the same values, could part from a
   * copy.
   */
  public BitSet withLooseCopies(TableColumns columns) {
    return unfollowed(columns, StoredValueCopies::hasNoCondition);
  }

  /** The SET clauses of all triggers that name the table. */
  public List<SetClause> setClausesOfTriggers(TableColumns columns) {
    return triggers.stream()
        .filter(trigger -> trigger.has(Ascii.toLowerCase(columns.table())))
        .flatMap(trigger -> SetClause.in(trigger.sql()).stream())
        .toList();
  }

  /**
   * The stored columns that are read by an UPDATE trigger which may not act, or by a virtual table
   * that no trigger is sure to keep up.
   */
  private BitSet unfollowed(TableColumns columns, Predicate<String> isSureToAct) {
    String table = Ascii.toLowerCase(columns.table());
    List<Reader> own = triggersByTable.get(table);
    Set<Reader> onUpdate = setOf(own.stream().filter(it -> atEvent(it.sql()).isAt("UPDATE")));
    Set<Reader> unsure = setOf(onUpdate.stream().filter(it -> !isSureToAct.test(it.sql())));
    Set<Reader> near = virtualTablesOver(table);
    own.stream()
        .flatMap(trigger -> trigger.words().stream())
        .filter(virtualTables::containsKey)
        .forEach(name -> near.add(virtualTables.get(name)));
    Set<Reader> readers = setOf(unsure.stream());
    for (Reader virtualTable : near) {
      List<Reader> feeding = own.stream().filter(it -> it.has(virtualTable.name())).toList();
      if (Collections.disjoint(feeding, onUpdate) || !Collections.disjoint(feeding, unsure)) {
        readers.addAll(feeding);
        readers.add(virtualTable);
      }
    }
    Set<String> views = viewsOver(table);
    if (readers.stream().anyMatch(reader -> readsWithoutNames(reader, table, views))) {
      return columns.stored();
    }
    return columns.storedBehind(
        readers.stream()
            .map(Reader::words)
            .filter(words -> words.contains(table))
            .flatMap(Set::stream)
            .toList());
  }

  private Set<Reader> virtualTablesOver(String table) {
    return setOf(
        Stream.concat(Stream.of(table), viewsOver(table).stream())
            .flatMap(name -> virtualTablesByWord.get(name).stream()));
  }

  /** By identity, since a reader's hash would take a pass over its words. */
  private static Set<Reader> setOf(Stream<Reader> readers) {
    return readers.collect(toCollection(Sets::newIdentityHashSet));
  }

  private static boolean isForAnyColumn(String trigger) {
    return atEvent(trigger).skip("UPDATE", "ON");
  }

  /** A condition may be in its head, or in any of its statements. */
  private static boolean hasNoCondition(String trigger) {
    SqlTokens tokens = atEvent(trigger);
    StringBuilder rest = new StringBuilder(" ");
    while (!tokens.isAt("")) {
      rest.append(tokens.next().replaceAll("\\s", "")).append(' ');
    }
    return !CONDITION.matcher(PICKS_THE_ROW.matcher(rest).replaceAll(" ;")).find();
  }

  private static SqlTokens atEvent(String trigger) {
    SqlTokens tokens = new SqlTokens(trigger);
    while (Stream.of("", "INSERT", "UPDATE", "DELETE").noneMatch(tokens::isAt)) {
      tokens.next();
    }
    return tokens;
  }

  /** Through views, or by taking all columns. */
  private static boolean readsWithoutNames(Reader reader, String table, Set<String> views) {
    return reader.words().stream().anyMatch(views::contains)
        || (reader.words().contains(table)
            && (selectsAll(reader.sql()) || isFts4WithNoColumns(reader.sql())));
  }

  private Set<String> viewsOver(String table) {
    Set<String> found = new HashSet<>();
    for (Queue<String> sources = new ArrayDeque<>(List.of(table)); !sources.isEmpty(); ) {
      viewsByWord.get(sources.remove()).stream()
          .map(Reader::name)
          .filter(found::add)
          .forEach(sources::add);
    }
    return found;
  }

  private static boolean selectsAll(String definition) {
    for (SqlTokens tokens = new SqlTokens(definition); !tokens.isAt(""); ) {
      if (tokens.next().matches("(?i)SELECT|DISTINCT|ALL|[,.]") && tokens.isAt("*")) {
        return true;
      }
    }
    return false;
  }

  /** The table then has all those of its content table. */
  private static boolean isFts4WithNoColumns(String definition) {
    SqlTokens tokens = new SqlTokens(definition);
    while (!tokens.isAt("") && !tokens.skip("USING")) {
      tokens.next();
    }
    if (!Ascii.equalsIgnoreCase(SqlTokens.unquote(tokens.next()), "fts4")) {
      return false;
    }
    while (tokens.skip("(") || tokens.skip(",")) {
      if (!Ascii.equalsIgnoreCase(tokens.next(), "tokenize") && !tokens.isAt("=")) {
        return false;
      }
      tokens.skipItem();
    }
    return true;
  }
}
