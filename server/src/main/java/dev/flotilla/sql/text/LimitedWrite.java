package dev.flotilla.sql.text;

import dev.flotilla.sqlite.SqlFunction;
import dev.flotilla.sqlite.text.Quote;
import java.util.Optional;

/**
 * An {@code UPDATE} or a {@code DELETE} with a {@code LIMIT}, in its parts. The parser of the
 * SQLite that we bring lacks that clause, so the rows are chosen in a subquery, as SQLite would do
 * it.
 *
 * @param verb all that comes before the table
 * @param schema empty if the statement names none
 * @param alias empty, or with its {@code AS}
 * @param hint empty, or {@code INDEXED BY} or {@code NOT INDEXED}
 * @param changes the {@code SET} clause, if there is one
 * @param returning empty, or with its keyword
 * @param choice the {@code ORDER BY} and {@code LIMIT} clauses
 */
public record LimitedWrite(
    String verb,
    String schema,
    String table,
    String alias,
    String hint,
    String changes,
    String condition,
    String returning,
    String choice) {

  /** Empty for any other statement. The text must end with the statement. */
  public static Optional<LimitedWrite> parse(String sql) {
    SqlTokens tokens = SqlTokens.ofStatement(sql);
    int start = tokens.start();
    if (!tokens.isAtAny("EXPLAIN", "WITH", "UPDATE", "DELETE")) {
      return Optional.empty();
    }
    var _ = upTo(sql, tokens, "UPDATE", "DELETE", "INSERT", "SELECT", "CREATE");
    if (tokens.skip("UPDATE")) {
      if (tokens.skip("OR")) {
        tokens.next();
      }
    } else if (!tokens.skip("DELETE", "FROM")) {
      return Optional.empty();
    }
    String verb = sql.substring(start, tokens.previousEnd());
    String first = SqlTokens.unquote(tokens.next());
    boolean isQualified = tokens.skip(".");
    String table = isQualified ? SqlTokens.unquote(tokens.next()) : first;
    String alias = tokens.skip("AS") ? "AS " + tokens.next() : "";
    String hint = upTo(sql, tokens, "SET", "WHERE", "RETURNING", "ORDER", "LIMIT");
    String changes = upTo(sql, tokens, "FROM", "WHERE", "RETURNING", "ORDER", "LIMIT");
    String join = upTo(sql, tokens, "WHERE", "RETURNING", "ORDER", "LIMIT");
    String condition =
        tokens.skip("WHERE") ? upTo(sql, tokens, "RETURNING", "ORDER", "LIMIT") : "1";
    String returning = upTo(sql, tokens, "ORDER", "LIMIT");
    String order = upTo(sql, tokens, "LIMIT");
    String limit = upTo(sql, tokens);
    if (limit.isEmpty() || !(hint.isEmpty() || new SqlTokens(hint).isAtAny("INDEXED", "NOT"))) {
      return Optional.empty();
    }
    if (!join.isEmpty()) {
      throw SqlFunction.error(
          "an UPDATE cannot have both FROM and LIMIT; choose its rows in a subquery");
    }
    return Optional.of(
        new LimitedWrite(
            verb,
            isQualified ? first : "",
            table,
            alias,
            hint,
            changes,
            condition,
            returning,
            order + " " + limit));
  }

  /**
   * The statement that does the same without those clauses.
   *
   * @param inSchema the table's. With it, no {@code WITH} clause can hide the table.
   * @param key the columns that tell its rows apart, as SQL
   */
  public String withSubquery(String inSchema, String key) {
    String target = "%s.%s %s".formatted(Quote.name(inSchema), Quote.name(table), alias);
    // SQLite numbers parameters as they appear, so those of RETURNING must still come before
    // LIMIT's.
    ParameterNumbers numbers = new ParameterNumbers();
    var _ = numbers.spellOut(verb + " " + changes + " " + condition);
    String mentions = String.join(" OR ", ParameterNumbers.in(returning));
    return "%s %s %s WHERE (%s) IN (SELECT %s FROM %s %s WHERE (%s)%s %s) %s"
        .formatted(
            verb,
            target,
            changes,
            key,
            key,
            target,
            hint,
            condition,
            mentions.isEmpty() ? "" : " AND (1 OR " + mentions + ")",
            choice,
            numbers.spellOut(returning));
  }

  /** Moves to the first of these keywords that is in no bracket, and gives the text on the way. */
  private static String upTo(String sql, SqlTokens tokens, String... keywords) {
    int start = tokens.start();
    int depth = 0;
    while (!tokens.isAtAny("", ";") && (depth > 0 || !tokens.isAtAny(keywords))) {
      depth += tokens.isAt("(") ? 1 : tokens.isAt(")") ? -1 : 0;
      if (depth < 0) {
        throw SqlFunction.error("near \")\": syntax error");
      }
      // What follows these is a parameter's name, or the rest of IS DISTINCT FROM.
      boolean takesNext = tokens.isAtAny(":", "@") || (depth == 0 && tokens.isAt("DISTINCT"));
      tokens.next();
      if (takesNext) {
        tokens.next();
      }
    }
    return sql.substring(start, Math.max(start, tokens.previousEnd()));
  }
}
