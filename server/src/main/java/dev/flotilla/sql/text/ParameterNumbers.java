package dev.flotilla.sql.text;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Numbers a statement's parameters as SQLite does, through one part of its text after another. */
final class ParameterNumbers {
  private static final Pattern START = Pattern.compile("[?:@]|\\$.+");
  private static final Pattern DIGITS = Pattern.compile("\\d+");

  private record Found(String text, int end) {}

  private final Set<String> names = new HashSet<>();
  private int highest;

  static List<String> in(String sql) {
    return find(sql).stream().map(Found::text).toList();
  }

  /** The next part of the text, with its number after each bare question mark. */
  String spellOut(String sql) {
    StringBuilder spelled = new StringBuilder();
    int copied = 0;
    for (Found parameter : find(sql)) {
      Integer given =
          parameter.text.startsWith("?") ? Ints.tryParse(parameter.text.substring(1)) : null;
      if (given != null) {
        highest = Math.max(highest, given);
      } else if (parameter.text.equals("?")) {
        spelled.append(sql, copied, parameter.end).append(++highest).append(' ');
        copied = parameter.end;
      } else if (names.add(parameter.text)) {
        highest++;
      }
    }
    return spelled.append(sql, copied, sql.length()).toString();
  }

  private static List<Found> find(String sql) {
    List<Found> found = new ArrayList<>();
    for (SqlTokens tokens = new SqlTokens(sql); !tokens.isAt(""); ) {
      int start = tokens.start();
      boolean isParameter = tokens.isAt(START);
      String first = tokens.next();
      if (isParameter) {
        if (first.equals("?")
            ? tokens.isAt(DIGITS) && tokens.start() == start + 1
            : !first.startsWith("$")) {
          tokens.next();
        }
        found.add(new Found(sql.substring(start, tokens.previousEnd()), tokens.previousEnd()));
      }
    }
    return found;
  }
}
