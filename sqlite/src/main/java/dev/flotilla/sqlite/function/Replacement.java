package dev.flotilla.sqlite.function;

import static com.google.common.base.Strings.nullToEmpty;

import com.google.common.primitives.Ints;
import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The third argument of {@code regexp_replace}, in which {@code $1} or {@code $name} is a group.
 */
final class Replacement {
  private static final int MAX_REFERENCES = 1000;
  private static final Pattern SPECIAL =
      Pattern.compile("(?s)\\$(\\d+|\\w+|\\{\\w+\\})|\\$(\\$)|\\\\(.)");

  private final List<Function<Matcher, String>> parts = new ArrayList<>();

  Replacement(Operands given, Pattern pattern) {
    String text = given.text(2);
    int read = 0;
    for (Matcher special =
            SPECIAL.matcher(new WatchedText(text, given.arguments(), SPECIAL.programSize()));
        special.find();
        read = special.end()) {
      if (parts.size() >= 2 * MAX_REFERENCES) {
        throw given.error(
            "the limit on a replacement is " + MAX_REFERENCES + " groups and escapes");
      }
      addLiteral(text.substring(read, special.start()));
      String reference = special.group(1);
      if (reference == null) {
        addLiteral(unescape(given, special.group()));
      } else {
        int group = group(given, pattern, reference.replace("{", "").replace("}", ""));
        parts.add(match -> nullToEmpty(match.group(group)));
      }
    }
    addLiteral(text.substring(read));
  }

  void appendTo(BoundedText result, Matcher match) {
    parts.forEach(part -> result.append(part.apply(match)));
  }

  private void addLiteral(String literal) {
    parts.add(_ -> literal);
  }

  private static String unescape(Operands given, String escape) {
    return switch (escape) {
      case "\\n" -> "\n";
      case "\\r" -> "\r";
      case "\\t" -> "\t";
      case String other when !Character.isLetterOrDigit(other.codePointAt(1)) -> other.substring(1);
      default -> throw given.error("a replacement cannot have " + escape + "; write a group as $1");
    };
  }

  private static int group(Operands given, Pattern pattern, String name) {
    Integer group = pattern.namedGroups().getOrDefault(name, Ints.tryParse(name));
    if (group == null || group > pattern.groupCount()) {
      throw given.error("the pattern has no group " + name);
    }
    return group;
  }
}
