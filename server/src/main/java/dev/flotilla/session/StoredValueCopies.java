package dev.flotilla.session;

import com.google.common.base.Ascii;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Streams;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Whether a foreign key, trigger or virtual table may rest on the values that a table's stored
 * columns have now. It errs on the side of yes. It reads the schema once, for all tables.
 */
final class StoredValueCopies {
  private static final Pattern PICKS_THE_ROW =
      Pattern.compile("(?i) WHERE \\S+ = (old|new) \\. \\S+ ;");
  private static final Pattern CONDITION =
      Pattern.compile("(?i) (WHEN|WHERE|HAVING|JOIN|LIMIT|RAISE|IIF|IF) ");

  /** A trigger, view or virtual table. All but its SQL is in lower case. */
  private record Reader(String name, String table, String sql, Set<String> words) {}

  private final List<Reader> triggers;
  private final ListMultimap<String, Reader> triggersByTable = ArrayListMultimap.create();
  private final ListMultimap<String, Reader> viewsByWord = ArrayListMultimap.create();
  private final ListMultimap<String, Reader> virtualTablesByWord = ArrayListMultimap.create();
  private final Map<String, Reader> virtualTables = new HashMap<>();

  /** By table, those on either side of a foreign key. */
  private final ListMultimap<String, String> keyColumns = ArrayListMultimap.create();

  StoredValueCopies(UpkeepSql sql) {
    triggers = read(sql, "type = 'trigger' AND name NOT GLOB 'flotilla: *'");
    triggers.forEach(trigger -> triggersByTable.put(trigger.table(), trigger));
    for (Reader view : read(sql, "type = 'view'")) {
      view.words().forEach(word -> viewsByWord.put(word, view));
    }
    for (Reader table : read(sql, "type = 'table' AND rootpage = 0")) {
      virtualTables.put(table.name(), table);
      table.words().forEach(word -> virtualTablesByWord.put(word, table));
    }
    String keys =
        """
        WITH keys AS (SELECT s.name, f.*
          FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') f
          WHERE s.type = 'table' AND s.rootpage)
        SELECT lower(%s) FROM (SELECT name AS t, "from" AS c FROM keys
          UNION SELECT "table", "to" FROM keys WHERE "to" NOTNULL) ORDER BY t, c
        """;
    Streams.forEachPair(
        sql.apply(keys.formatted("t")).stream(),
        sql.apply(keys.formatted("c")).stream(),
        keyColumns::put);
  }

  private static List<Reader> read(UpkeepSql sql, String condition) {
    String all = " FROM main.sqlite_schema WHERE " + condition + " ORDER BY rowid";
    List<String> names = sql.apply("SELECT lower(name)" + all);
    List<String> tables = sql.apply("SELECT lower(tbl_name)" + all);
    List<String> texts = sql.apply("SELECT sql" + all);
    List<Reader> readers = new ArrayList<>();
    for (int at = 0; at < names.size(); at++) {
      String text = texts.get(at);
      readers.add(new Reader(names.get(at), tables.get(at), text, SqlTokens.words(text)));
    }
    return readers;
  }

  boolean mayExist(GeneratedColumns generated) {
    String table = Ascii.toLowerCase(generated.table());
    List<String> names = generated.names();
    List<String> stored =
        generated.stored().stream().map(names::get).map(Ascii::toLowerCase).toList();
    Set<String> views = viewsOver(table);
    return !Collections.disjoint(stored, keyColumns.get(table))
        || virtualTables.values().stream()
            .anyMatch(reader -> Ascii.toLowerCase(reader.sql()).contains(table))
        || Stream.concat(triggers.stream(), virtualTables.values().stream())
            .anyMatch(reader ->
                stored.stream().anyMatch(Ascii.toLowerCase(reader.sql())::contains)
                    || readsWithoutNames(reader, table, views));
  }

  /**
   * The stored columns that an UPDATE of another column could part from a CHECK, a foreign key or a
   * virtual table.
   */
  List<Integer> unfollowedByUpdates(GeneratedColumns generated) {
    List<Integer> constrained =
        generated.storedBehind(
            keyColumns.get(Ascii.toLowerCase(generated.table())),
            TableText.checks(generated.definition()));
    return Stream.concat(constrained.stream(), unfollowedInVirtualTables(generated).stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** A virtual table is taken to be kept up if the triggers that name it act at every UPDATE. */
  List<Integer> unfollowedInVirtualTables(GeneratedColumns generated) {
    String table = Ascii.toLowerCase(generated.table());
    Set<String> views = viewsOver(table);
    List<Reader> own = triggersByTable.get(table);
    Set<Reader> near = virtualTablesOver(table);
    own.stream()
        .flatMap(trigger -> trigger.words().stream())
        .filter(virtualTables::containsKey)
        .forEach(name -> near.add(virtualTables.get(name)));
    List<String> texts = new ArrayList<>();
    for (Reader virtualTable : near) {
      List<Reader> readers =
          new ArrayList<>(
              own.stream().filter(it -> it.words().contains(virtualTable.name())).toList());
      List<String> onUpdate =
          readers.stream().map(Reader::sql).filter(StoredValueCopies::isOnUpdate).toList();
      if (onUpdate.isEmpty() || !onUpdate.stream().allMatch(StoredValueCopies::actsAtEveryUpdate)) {
        readers.add(virtualTable);
        for (Reader reader : readers) {
          if (readsWithoutNames(reader, table, views)) {
            return generated.stored();
          }
          if (reader.words().contains(table)) {
            texts.add(reader.sql());
          }
        }
      }
    }
    return texts.isEmpty()
        ? List.of()
        : generated.storedBehind(List.of(), String.join("\n", texts));
  }

  /** Whether a virtual table's definition names this table, or a view over it. */
  boolean mayRead(String virtualTable, String table) {
    return virtualTablesOver(Ascii.toLowerCase(table)).stream()
        .anyMatch(reader -> Ascii.equalsIgnoreCase(reader.name(), virtualTable));
  }

  private Set<Reader> virtualTablesOver(String table) {
    Set<Reader> found = new HashSet<>(virtualTablesByWord.get(table));
    viewsOver(table).forEach(view -> found.addAll(virtualTablesByWord.get(view)));
    return found;
  }

  static boolean isOnUpdate(String trigger) {
    return atEvent(trigger).isAt("UPDATE");
  }

  /** A condition may be in its head, or in any of its statements. */
  private static boolean actsAtEveryUpdate(String trigger) {
    SqlTokens tokens = atEvent(trigger);
    if (!tokens.skip("UPDATE", "ON")) {
      return false;
    }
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
    return !Collections.disjoint(reader.words(), views)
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

  /** It then has all those of its content table. */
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
