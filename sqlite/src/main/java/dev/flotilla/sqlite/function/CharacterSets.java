package dev.flotilla.sqlite.function;

import com.google.common.collect.ImmutableMap;
import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UProperty;
import com.ibm.icu.lang.UProperty.NameChoice;
import com.ibm.icu.text.UnicodeSet;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The sets of characters that have names in RE2's syntax. An unknown name gives null. */
final class CharacterSets {
  private static final ImmutableMap<String, String> OF_ASCII =
      ImmutableMap.<String, String>builder()
          .put("d", "[0-9]")
          .put("s", "[\\t\\n\\f\\r\\ ]")
          .put("w", "[0-9A-Za-z_]")
          .put(":alnum", "[0-9A-Za-z]")
          .put(":alpha", "[A-Za-z]")
          .put(":ascii", "[\\x00-\\x7f]")
          .put(":blank", "[\\t\\ ]")
          .put(":cntrl", "[\\x00-\\x1f\\x7f]")
          .put(":digit", "[0-9]")
          .put(":graph", "[!-~]")
          .put(":lower", "[a-z]")
          .put(":print", "[\\ -~]")
          .put(":punct", "[[!-~]-[0-9A-Za-z]]")
          .put(":space", "[\\t-\\r\\ ]")
          .put(":upper", "[A-Z]")
          .put(":word", "[0-9A-Za-z_]")
          .put(":xdigit", "[0-9A-Fa-f]")
          .buildOrThrow();

  /** The map holds only names that are spelled exactly, of which there are about 200. */
  private static final Map<String, UnicodeSet> OF_UNICODE =
      new ConcurrentHashMap<>(Map.of("Any", UnicodeSet.ALL_CODE_POINTS));

  private CharacterSets() {}

  /** For {@code \d} the name is {@code d}, and for {@code [:digit:]} it is {@code :digit}. */
  static @Nullable UnicodeSet ofAscii(String name) {
    String members = OF_ASCII.get(name);
    return members == null ? null : new UnicodeSet(members);
  }

  /** A category, such as {@code Lu}, or a script, such as {@code Greek}. */
  static @Nullable UnicodeSet ofUnicode(String name) {
    return OF_UNICODE.computeIfAbsent(
        name,
        _ -> {
          UnicodeSet category = withValue(UProperty.GENERAL_CATEGORY_MASK, name, NameChoice.SHORT);
          return category != null ? category : withValue(UProperty.SCRIPT, name, NameChoice.LONG);
        });
  }

  /** In RE2, a code point that is not yet assigned has no category and no script. */
  private static @Nullable UnicodeSet withValue(int property, String name, int spelling) {
    int value;
    try {
      value = UCharacter.getPropertyValueEnum(property, name);
    } catch (IllegalArgumentException _) {
      return null;
    }
    return name.equals(UCharacter.getPropertyValueName(property, value, spelling))
        ? new UnicodeSet()
            .applyIntPropertyValue(property, value)
            .removeAll(new UnicodeSet("[:Cn:]"))
            .freeze()
        : null;
  }
}
