package dev.flotilla.session;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.Quote;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/**
 * Whether a foreign key, trigger or virtual table may rest on the values that a table's stored
 * columns have now. It errs on the side of yes.
 */
record StoredValueCopies(UpkeepSql sql, String table) {
  boolean mayExist() {
    return areNamed() || areReadWithoutTheirNames();
  }

  /**
   * The stored columns that an UPDATE of another column could part from a CHECK, a foreign key or a
   * virtual table. A trigger that runs at every UPDATE is taken to keep up the tables that it
   * names.
   */
  List<Integer> unfollowedByUpdates() {
    GeneratedColumns generated = new GeneratedColumns(sql, table);
    String name = Ascii.toLowerCase(table);
    List<String> triggers =
        sql.apply(
            """
            SELECT sql FROM main.sqlite_schema
            WHERE type = 'trigger' AND name NOT GLOB 'flotilla: *' AND lower(tbl_name) = %s
            """
                .formatted(Quote.text(name)));
    String all = " FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 ORDER BY rowid";
    List<String> virtualTables = sql.apply("SELECT lower(name)" + all);
    List<String> definitions = sql.apply("SELECT sql" + all);
    Set<String> views = viewsOver(name);
    List<String> texts = new ArrayList<>(List.of(TableText.checks(generated.definition())));
    for (int at = 0; at < virtualTables.size(); at++) {
      String virtualTable = virtualTables.get(at);
      List<String> readers =
          new ArrayList<>(
              triggers.stream().filter(it -> words(it).contains(virtualTable)).toList());
      if (readers.stream().noneMatch(StoredValueCopies::runsAtEveryUpdate)) {
        readers.add(definitions.get(at));
        for (String reader : readers) {
          if (readsWithoutNames(reader, name, views)) {
            return generated.stored();
          }
          if (words(reader).contains(name)) {
            texts.add(reader);
          }
        }
      }
    }
    return generated.storedBehind(keyColumns(), String.join("\n", texts));
  }

  /** On either side of a foreign key. */
  private List<String> keyColumns() {
    return sql.apply(
        """
        SELECT "from" FROM temp.pragma_foreign_key_list(%1$s, 'main')
        UNION SELECT f."to" FROM main.sqlite_schema s, temp.pragma_foreign_key_list(s.name, 'main') f
        WHERE s.type = 'table' AND s.rootpage AND lower(f."table") = lower(%1$s) AND f."to" NOTNULL
        """
            .formatted(Quote.text(table)));
  }

  private static boolean runsAtEveryUpdate(String trigger) {
    SqlTokens tokens = new SqlTokens(trigger);
    boolean isOnAnyUpdate = false;
    while (!tokens.isAt("") && !tokens.isAt("WHEN") && !tokens.isAt("BEGIN")) {
      isOnAnyUpdate |= Ascii.equalsIgnoreCase(tokens.next(), "UPDATE") && tokens.isAt("ON");
    }
    return isOnAnyUpdate && tokens.isAt("BEGIN");
  }

  private boolean areNamed() {
    return !sql.apply(
            """
            SELECT '' FROM temp.pragma_table_xinfo(%1$s, 'main') c, main.sqlite_schema s
            WHERE c.hidden = 3 AND CASE
              WHEN s.type = 'trigger' THEN
                instr(lower(s.sql), lower(c.name)) AND s.name NOT GLOB 'flotilla: *'
              WHEN s.type != 'table' THEN 0
              WHEN s.rootpage = 0 THEN
                instr(lower(s.sql), lower(c.name)) OR instr(lower(s.sql), lower(%1$s))
              ELSE EXISTS (SELECT 1 FROM temp.pragma_foreign_key_list(s.name, 'main') f
                WHERE (s.name = %1$s AND lower(f."from") = lower(c.name))
                  OR (lower(f."table") = lower(%1$s) AND lower(f."to") = lower(c.name))) END
            LIMIT 1
            """
                .formatted(Quote.text(table)))
        .isEmpty();
  }

  /** Through views, or by a {@code *}. */
  private boolean areReadWithoutTheirNames() {
    String name = Ascii.toLowerCase(table);
    Set<String> views = viewsOver(name);
    return sql
        .apply(
            """
            SELECT sql FROM main.sqlite_schema
            WHERE type = 'trigger' AND name NOT GLOB 'flotilla: *' OR type = 'table' AND rootpage = 0
            """)
        .stream()
        .anyMatch(reader -> readsWithoutNames(reader, name, views));
  }

  private static boolean readsWithoutNames(String reader, String name, Set<String> views) {
    Set<String> words = words(reader);
    return !Collections.disjoint(words, views) || (words.contains(name) && selectsAll(reader));
  }

  private Set<String> viewsOver(String name) {
    String all = " FROM main.sqlite_schema WHERE type = 'view' ORDER BY rowid";
    List<String> views = sql.apply("SELECT lower(name)" + all);
    List<Set<String>> words =
        sql.apply("SELECT sql" + all).stream().map(StoredValueCopies::words).toList();
    Set<String> found = new HashSet<>();
    for (Queue<String> sources = new ArrayDeque<>(List.of(name)); !sources.isEmpty(); ) {
      String source = sources.remove();
      for (int at = 0; at < views.size(); at++) {
        if (words.get(at).contains(source) && found.add(views.get(at))) {
          sources.add(views.get(at));
        }
      }
    }
    return found;
  }

  private static Set<String> words(String definition) {
    Set<String> words = new HashSet<>();
    for (SqlTokens tokens = new SqlTokens(definition); !tokens.isAt(""); ) {
      words.add(Ascii.toLowerCase(SqlTokens.unquote(tokens.next())));
    }
    return words;
  }

  private static boolean selectsAll(String definition) {
    for (SqlTokens tokens = new SqlTokens(definition); !tokens.isAt(""); ) {
      if (tokens.next().matches("(?i)SELECT|DISTINCT|ALL|[,.]") && tokens.isAt("*")) {
        return true;
      }
    }
    return false;
  }
}
