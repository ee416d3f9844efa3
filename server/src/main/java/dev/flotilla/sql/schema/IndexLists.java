package dev.flotilla.sql.schema;

import static java.util.stream.Collectors.joining;

import dev.flotilla.sql.text.SqlTokens;
import dev.flotilla.sql.text.TextTally;
import dev.flotilla.sqlite.text.Quote;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of the indexes that may still hold what an older SQLite computed. Views list them, so
 * the lists go wherever the database goes.
 *
 * @param waiting those that the {@code IndexBacklog} will rebuild, with full-text tables among them
 * @param byHand those that it could not rebuild, and has left to the database's owner
 */
public record IndexLists(List<String> waiting, List<String> byHand) {
  public static final String VIEW = "flotilla: indexes to rebuild";
  private static final String BY_HAND = " by hand";

  /** The name may be taken by the app, so this is what tells a list from the app's views. */
  private static final String BODY = " (\"flotilla: index\") AS VALUES ";

  private static final Pattern LIST =
      Pattern.compile(
          "(?i)CREATE VIEW (?<name>\"%s(?<byHand>%s)?( \\d+)?\")%s"
              .formatted(VIEW, BY_HAND, Pattern.quote(BODY)));

  public static boolean isList(String definition) {
    return LIST.matcher(definition).lookingAt();
  }

  /** The lists among these texts of definitions. */
  public static IndexLists in(List<String> definitions) {
    List<String> waiting = new ArrayList<>();
    List<String> byHand = new ArrayList<>();
    TextTally tally = new TextTally();
    for (String definition : definitions) {
      Matcher list = LIST.matcher(definition);
      if (list.lookingAt()) {
        (list.group("byHand") == null ? waiting : byHand).addAll(strings(definition, tally));
      }
    }
    return new IndexLists(waiting, byHand);
  }

  private static List<String> strings(String sql, TextTally tally) {
    List<String> strings = new ArrayList<>();
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      String token = tokens.next();
      if (token.startsWith("'")) {
        strings.add(tally.add(SqlTokens.unquote(token)));
      }
    }
    return strings;
  }

  public static IndexLists read(UpkeepSql sql) {
    return in(views(sql));
  }

  private static List<String> views(UpkeepSql sql) {
    return sql.apply(
        "SELECT sql FROM main.sqlite_schema WHERE type = 'view' AND name GLOB "
            + Quote.text(VIEW + "*"));
  }

  public List<String> all() {
    List<String> all = new ArrayList<>(waiting);
    all.addAll(byHand);
    return all;
  }

  /** With each name replaced by another, or by none. */
  public IndexLists replacing(Function<String, Optional<String>> replacement) {
    return new IndexLists(
        waiting.stream().map(replacement).flatMap(Optional::stream).toList(),
        byHand.stream().map(replacement).flatMap(Optional::stream).toList());
  }

  IndexLists adding(List<String> indexes) {
    IndexLists others = without(Set.copyOf(indexes));
    List<String> more = new ArrayList<>(others.waiting);
    more.addAll(indexes);
    return new IndexLists(more, others.byHand);
  }

  public IndexLists without(Set<String> indexes) {
    return replacing(name -> Optional.of(name).filter(it -> !indexes.contains(it)));
  }

  public IndexLists leavingToOwner(String index) {
    IndexLists others = without(Set.of(index));
    List<String> left = new ArrayList<>(others.byHand);
    left.add(index);
    return new IndexLists(others.waiting, left);
  }

  /** Makes these the database's lists. The open transaction must have the write lock. */
  public void write(UpkeepSql sql) {
    views(sql).stream()
        .map(LIST::matcher)
        .filter(Matcher::lookingAt)
        .forEach(list -> sql.run("DROP VIEW main." + list.group("name")));
    write(sql, VIEW, waiting);
    write(sql, VIEW + BY_HAND, byHand);
  }

  private static void write(UpkeepSql sql, String view, List<String> indexes) {
    if (!indexes.isEmpty()) {
      String rows = indexes.stream().map(Quote::text).collect(joining("), (", "(", ")"));
      sql.run("CREATE VIEW main." + Quote.name(sql.freeName(view)) + BODY + rows);
    }
  }
}
