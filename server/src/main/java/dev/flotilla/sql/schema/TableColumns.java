package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import dev.flotilla.sql.text.ColumnNames;
import dev.flotilla.sql.text.IndexText;
import dev.flotilla.sql.text.JsonInputs;
import dev.flotilla.sql.text.JsonPassage;
import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TableText;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sql.text.TextWork;
import dev.flotilla.sqlite.text.Quote;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What the text of a CREATE TABLE says of its columns: which are generated, and from what, and
 * which have constraints. A set of columns is a {@link BitSet} of their positions.
 */
public final class TableColumns {
  private final String table;
  private final List<String> names = new ArrayList<>();
  private final Map<Integer, String> expressions = new HashMap<>();

  // All names from here on are in lower case.
  private final Map<String, Integer> positions = new HashMap<>();
  private final Map<Integer, Set<String>> inputs = new HashMap<>();
  private final List<String> primaryKey = new ArrayList<>();
  private final Set<String> constrained = new HashSet<>();
  private final Set<String> unique = new HashSet<>();
  private final SetMultimap<String, String> keyColumns = HashMultimap.create();

  private final BitSet stored = new BitSet();
  private final TextTally tally = new TextTally();
  private boolean hasUpdatingKey;
  private boolean mayEmbedJson;

  public TableColumns(String table, String createTable) {
    this.table = table;
    SqlTokens tokens = TableText.atFirstColumn(createTable);
    do {
      readItem(createTable, tokens);
    } while (tokens.skip(","));
    Iterables.concat(
            names,
            positions.keySet(),
            expressions.values(),
            Iterables.concat(inputs.values()),
            primaryKey,
            constrained,
            unique,
            keyColumns.values())
        .forEach(tally::add);
  }

  public long heapBytes() {
    return tally.bytes();
  }

  /** Reads a column with its constraints, or a constraint of the table. */
  private void readItem(String sql, SqlTokens tokens) {
    Set<String> subjects = Set.of();
    if (!tokens.isAtAny("CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN")) {
      String name = SqlTokens.unquote(tokens.next());
      subjects = Set.of(Ascii.toLowerCase(name));
      positions.put(Ascii.toLowerCase(name), names.size());
      names.add(name);
    }
    while (!tokens.isAtAny("", ",", ")")) {
      if (tokens.isAt("(")) {
        var _ = bracket(sql, tokens);
        continue;
      }
      switch (Ascii.toUpperCase(tokens.next())) {
        case "AS" -> readExpression(sql, tokens);
        case "CHECK" -> constrained.addAll(SqlTokens.words(bracket(sql, tokens)));
        case "UNIQUE" -> {
          Set<String> key = tokens.isAt("(") ? SqlTokens.words(bracket(sql, tokens)) : subjects;
          unique.addAll(key);
          constrained.addAll(key);
        }
        case "PRIMARY" -> {
          tokens.next();
          primaryKey.addAll(tokens.isAt("(") ? firstWords(bracket(sql, tokens)) : subjects);
        }
        case "FOREIGN" -> {
          tokens.next();
          subjects = SqlTokens.words(bracket(sql, tokens));
        }
        case "REFERENCES" -> {
          keyColumns.putAll(Ascii.toLowerCase(table), subjects);
          keyColumns.putAll(tokens.nextName(), SqlTokens.words(bracket(sql, tokens)));
        }
        case "SET", "UPDATE" -> hasUpdatingKey |= !tokens.isAtAny("NO", "RESTRICT");
        default -> {}
      }
    }
  }

  /** The first word of each item of a list in brackets. */
  private static List<String> firstWords(String list) {
    List<String> words = new ArrayList<>();
    for (SqlTokens tokens = new SqlTokens(list); !tokens.isAt(""); ) {
      boolean startsItem = tokens.isAtAny("(", ",");
      tokens.next();
      if (startsItem && !tokens.isAt("(")) {
        words.add(tokens.nextName());
      }
    }
    return words;
  }

  private void readExpression(String sql, SqlTokens tokens) {
    String expression = bracket(sql, tokens);
    inputs.put(names.size() - 1, ColumnNames.in(expression));
    stored.set(names.size() - 1, tokens.isAt("STORED"));
    expressions.put(names.size() - 1, expression);
    mayEmbedJson |= JsonInputs.mayEmbed(SqlTokens.words(expression));
  }

  /** Moves past the brackets that come next, if any, and gives their text. */
  private static String bracket(String sql, SqlTokens tokens) {
    int start = tokens.start();
    if (!tokens.skip("(")) {
      return "";
    }
    TableText.skipRestOfBracket(tokens);
    return sql.substring(start, tokens.previousEnd());
  }

  public String table() {
    return table;
  }

  public String name(int position) {
    return names.get(position);
  }

  public List<String> names() {
    return List.copyOf(names);
  }

  public BitSet stored() {
    return (BitSet) stored.clone();
  }

  /** The words of its CHECK and UNIQUE constraints. */
  Set<String> constrained() {
    return constrained;
  }

  /** The columns on both sides of its foreign keys, by their tables. */
  SetMultimap<String, String> keyColumns() {
    return keyColumns;
  }

  /** Whether the action of one of its foreign keys can update its rows. */
  public boolean hasUpdatingKey() {
    return hasUpdatingKey;
  }

  /** The columns among these words, which are in lower case. */
  public BitSet named(Collection<String> words) {
    TextWork.current().step(words.size());
    BitSet found = new BitSet();
    words.stream().filter(positions::containsKey).map(positions::get).forEach(found::set);
    return found;
  }

  /** The columns that a column's own expression reads. */
  BitSet inputsOf(int position) {
    return named(inputs.getOrDefault(position, Set.of()));
  }

  /** These columns, and all that they are computed from, if only through others. */
  private BitSet withInputs(BitSet columns) {
    return closure(columns, this::inputsOf);
  }

  private static BitSet closure(BitSet columns, IntFunction<BitSet> step) {
    BitSet found = new BitSet();
    for (BitSet left = (BitSet) columns.clone(); !left.isEmpty(); left.andNot(found)) {
      int position = left.nextSetBit(0);
      found.set(position);
      left.or(step.apply(position));
    }
    return found;
  }

  /** The ordinary columns that these are computed from. */
  public BitSet ordinaryBehind(BitSet columns) {
    BitSet found = withInputs(columns);
    inputs.keySet().forEach(found::clear);
    return found;
  }

  /**
   * The stored columns that these words name, or that a column which they name is computed from.
   */
  BitSet storedBehind(Collection<String> words) {
    return storedAmong(withInputs(named(words)));
  }

  /** What the columns that these words name are computed with, if only through others. */
  Stream<String> expressionsBehind(Collection<String> words) {
    return withInputs(named(words)).stream().mapToObj(expressions::get).filter(Objects::nonNull);
  }

  /** The columns of the stored row that one of its indexes would embed, if they were JSON. */
  public BitSet embeddedBy(Definition index) {
    IndexText text = IndexText.of(index.sql());
    String indexed = String.join(", ", text.terms()) + ", " + text.condition();
    BitSet embedded = named(JsonPassage.in(indexed).embedded());
    BitSet read = named(index.sql().isEmpty() ? unique : SqlTokens.words(indexed));
    throughVirtual(read, this::inputsOf).stream()
        .filter(this::isVirtual)
        .forEach(position -> embedded.or(named(passageIn(position).embedded())));
    return throughVirtual(embedded, position -> named(passageIn(position).passed()));
  }

  /** The columns that these fields of a row may hold. Without a rowid, the key comes first. */
  public BitSet inFields(BitSet fields, boolean hasRowid) {
    List<String> key = hasRowid ? List.of() : primaryKey;
    if (named(key).cardinality() < key.size()) {
      // Whether a column that the key repeats is stored again depends on its collations.
      return named(positions.keySet());
    }
    List<String> order =
        Stream.concat(
                key.stream(),
                IntStream.range(0, names.size())
                    .filter(position -> !isVirtual(position))
                    .mapToObj(position -> Ascii.toLowerCase(name(position))))
            .distinct()
            .toList();
    return named(
        IntStream.range(0, order.size()).filter(fields::get).mapToObj(order::get).toList());
  }

  private JsonPassage passageIn(int position) {
    return JsonPassage.in(expressions.getOrDefault(position, ""));
  }

  private boolean isVirtual(int position) {
    return expressions.containsKey(position) && !stored.get(position);
  }

  private BitSet throughVirtual(BitSet columns, IntFunction<BitSet> step) {
    return closure(columns, position -> isVirtual(position) ? step.apply(position) : new BitSet());
  }

  /** The stored columns that are computed from this one, and the stored inputs of those. */
  public BitSet storedWith(String column) {
    SetMultimap<String, Integer> readers = HashMultimap.create();
    inputs.forEach((position, read) -> read.forEach(name -> readers.put(name, position)));
    BitSet found = new BitSet();
    for (BitSet left = named(Set.of(Ascii.toLowerCase(column)));
        !left.isEmpty();
        left.andNot(found)) {
      int position = left.nextSetBit(0);
      found.set(position);
      readers.get(Ascii.toLowerCase(name(position))).forEach(left::set);
    }
    return storedAmong(withInputs(storedAmong(found)));
  }

  private BitSet storedAmong(BitSet columns) {
    BitSet found = stored();
    found.and(columns);
    return found;
  }

  /** Tells the owner what to do about a stored value that this SQLite would compute otherwise. */
  public String remedy() {
    String settings =
        ordinaryBehind(stored).stream()
            .mapToObj(position -> "%1$s = %1$s".formatted(Quote.name(name(position))))
            .collect(joining(", "));
    String forOlder =
        settings.isEmpty()
            ? "copy the rows' other columns to a new table"
            : "run UPDATE %s SET %s; then rebuild any full-text index that reads the column"
                .formatted(Quote.name(table), settings);
    String forJson =
        "If the value embeds an input x that was written as JSON, have each UPDATE set x = json(x)."
            + " ";
    return (mayEmbedJson ? forJson : "") + "If an older SQLite computed the value, " + forOlder;
  }
}
