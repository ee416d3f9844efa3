package dev.flotilla.sqlite.function;

import com.google.common.base.Ascii;
import com.google.re2j.PatternSyntaxException;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Works out, from ICU's tables, which characters each part of a regular expression matches. RE2/J
 * is left with the groups, repetitions and anchors. Its own tables are of Unicode 6, and it folds
 * case by a mix of those and the JDK's.
 */
final class PatternReader {
  private static final Pattern FLAGS = Pattern.compile("\\(\\?([imsU]*)(-[imsU]+|)([:)])");
  private static final Pattern OPENING = Pattern.compile("\\((\\?P?<\\w*>|\\?.?)?");
  private static final Pattern CLOSING = Pattern.compile("\\)");
  private static final Pattern ALTERNATIVE = Pattern.compile("\\|(?![*+?]|\\{\\d+(,\\d*)?})");
  private static final Pattern ANCHOR = Pattern.compile("\\\\[AbBz]");
  private static final Pattern QUOTED = Pattern.compile("(?s)\\\\Q(.*?)(\\\\E|\\z)");
  private static final Pattern CLASS_START = Pattern.compile("\\[(\\^?)");
  private static final Pattern CLASS_END = Pattern.compile("]");
  private static final Pattern RANGE_DASH = Pattern.compile("-(?!])");
  private static final Pattern PERL_SET = Pattern.compile("\\\\([dswDSW])");
  private static final Pattern POSIX_SET = Pattern.compile("(?s)\\[:(\\^?)(.*?):]");
  private static final Pattern UNICODE_SET =
      Pattern.compile("(?s)\\\\([pP])(?:\\{(\\^?)([^}]*)}|(.?))");
  private static final Pattern HEX =
      Pattern.compile("\\\\x(?:(\\p{XDigit}{2})|\\{0*((?:10|\\p{XDigit})?\\p{XDigit}{1,4})})");
  private static final Pattern OCTAL = Pattern.compile("\\\\([0-7]{2,3}|0)");
  private static final Pattern CONTROL = Pattern.compile("\\\\([afnrtv])");
  private static final Pattern ITSELF = Pattern.compile("[^\\\\]|\\\\\\P{Alnum}");

  /** The old forms of Cyrillic letters, whose other cases RE2/J seeks without end. */
  private static final UnicodeSet ENDLESS = new UnicodeSet(0x1c80, 0x1c88).freeze();

  /** RE2/J does not fold a range that reaches from {@code A} to this. */
  private static final int LAST_FOLDED = 0x1044f;

  private final String expression;
  private final Matcher token;
  private final PatternOutline outline = new PatternOutline();

  /** Whether case was ignored outside each open group. */
  private final Deque<Boolean> outerCases = new ArrayDeque<>();

  private int position;

  /** Where the last character ends that RE2/J may put into a class. */
  private int mergeableEnd = -1;

  private boolean ignoresCase;
  private boolean hangsLibrary;

  /**
   * The reader throws a {@link PatternSyntaxException} for some mistakes, and leaves the rest to
   * RE2/J.
   */
  PatternReader(String expression) {
    this.expression = expression;
    this.token = FLAGS.matcher(expression);
    while (position < expression.length()) {
      readPart();
    }
    endAlternative(position);
  }

  PatternOutline outline() {
    return outline;
  }

  /** Whether RE2/J would never finish compiling the expression as it is. */
  boolean hangsLibrary() {
    return hangsLibrary;
  }

  private void readPart() {
    int start = position;
    if (skip(FLAGS)) {
      setFlags(token.group(1), token.group(2), token.group(3));
    } else if (skip(OPENING)) {
      outerCases.push(ignoresCase);
      outline.addSyntax(token.group());
    } else if (skip(CLOSING)) {
      if (outerCases.isEmpty()) {
        throw new PatternSyntaxException("unexpected )", expression);
      }
      ignoresCase = outerCases.pop();
      endAlternative(start);
      outline.addSyntax(")");
    } else if (skip(ALTERNATIVE)) {
      endAlternative(start);
      outline.addSyntax("|");
    } else if (skip(ANCHOR)) {
      outline.addSyntax(token.group());
    } else if (skip(QUOTED)) {
      token.group(1).codePoints().forEach(point -> addLiteral(point, PatternOutline.escape(point)));
    } else if (skip(CLASS_START)) {
      outline.addSet(readClass(/* isNegated= */ !token.group(1).isEmpty()));
    } else if (skip(PERL_SET) || skip(UNICODE_SET)) {
      outline.addSet(escapedSet());
    } else {
      // The signs of the syntax have no other case, so they too stay as they are.
      int point = readCharacter();
      addLiteral(point, expression.substring(start, position));
    }
  }

  /**
   * RE2/J takes the common start out of neighbouring alternatives, and makes one class of the
   * single characters that are left. That would spoil a placeholder, and it confuses the class of
   * {@code Y|y} with {@code Y}. An empty group after such a character keeps it out.
   */
  private void endAlternative(int end) {
    if (end != mergeableEnd && expression.contains("|")) {
      outline.addSyntax("(?:)");
    }
  }

  private void setFlags(String on, String off, String end) {
    if (end.equals(":")) {
      outerCases.push(ignoresCase);
    }
    ignoresCase = (ignoresCase || on.contains("i")) && !off.contains("i");
    outline.addSyntax("(?" + on.replace("i", "") + off + end);
  }

  private void addLiteral(int point, String spelling) {
    UnicodeSet cases = range(point, point);
    if (cases.size() == 1) {
      outline.addSyntax(spelling);
    } else {
      outline.addSet(cases);
    }
    // Of a letter's two cases, only one is its folded form.
    boolean mayMerge =
        cases.size() == 1
            && UCharacter.foldCase(point, UCharacter.FOLD_CASE_DEFAULT) == point
            && Character.getType(point) != Character.SURROGATE;
    mergeableEnd = mayMerge ? position : -1;
  }

  private UnicodeSet readClass(boolean isNegated) {
    UnicodeSet members = new UnicodeSet();
    do {
      if (skip(POSIX_SET)) {
        members.addAll(
            named(CharacterSets.ofAscii(":" + token.group(2)), !token.group(1).isEmpty()));
      } else if (skip(PERL_SET) || skip(UNICODE_SET)) {
        members.addAll(escapedSet());
      } else {
        members.addAll(readRange());
      }
    } while (!skip(CLASS_END));
    return isNegated ? members.complement() : members;
  }

  private UnicodeSet readRange() {
    int start = position;
    int first = readCharacter();
    int last = skip(RANGE_DASH) ? readCharacter() : first;
    if (last < first) {
      throw invalidSet(expression.substring(start, position));
    }
    return range(first, last);
  }

  /** The set that the last token names. */
  private UnicodeSet escapedSet() {
    String letter = token.group(1);
    boolean isCapital = Ascii.isUpperCase(letter.charAt(0));
    return Ascii.equalsIgnoreCase(letter, "p")
        ? named(
            CharacterSets.ofUnicode(token.group(token.start(3) < 0 ? 4 : 3)),
            isCapital != "^".equals(token.group(2)))
        : named(CharacterSets.ofAscii(Ascii.toLowerCase(letter)), isCapital);
  }

  private int readCharacter() {
    if (skip(ITSELF)) {
      return expression.codePointBefore(position);
    }
    if (skip(HEX)) {
      return Integer.parseInt(token.group(token.start(1) < 0 ? 2 : 1), 16);
    }
    if (skip(OCTAL)) {
      return Integer.parseInt(token.group(1), 8);
    }
    if (skip(CONTROL)) {
      return "\007\f\n\r\t\013".charAt("afnrtv".indexOf(token.group(1)));
    }
    String rest = expression.substring(position);
    throw rest.isEmpty()
        ? new PatternSyntaxException("missing closing ]", expression)
        : new PatternSyntaxException("invalid escape sequence", Ascii.truncate(rest, 2, ""));
  }

  private UnicodeSet named(@Nullable UnicodeSet set, boolean isNegated) {
    if (set == null) {
      throw invalidSet(token.group());
    }
    UnicodeSet members = withCases(new UnicodeSet(set));
    return isNegated ? members.complement() : members;
  }

  private UnicodeSet range(int first, int last) {
    hangsLibrary |=
        ignoresCase && ENDLESS.containsSome(first, last) && (first > 'A' || last < LAST_FOLDED);
    return withCases(new UnicodeSet(first, last));
  }

  private UnicodeSet withCases(UnicodeSet set) {
    return ignoresCase ? set.closeOver(UnicodeSet.SIMPLE_CASE_INSENSITIVE) : set;
  }

  private boolean skip(Pattern kind) {
    boolean isNext = token.usePattern(kind).region(position, expression.length()).lookingAt();
    if (isNext) {
      position = token.end();
    }
    return isNext;
  }

  private static PatternSyntaxException invalidSet(String text) {
    return new PatternSyntaxException("invalid character class range", text);
  }
}
