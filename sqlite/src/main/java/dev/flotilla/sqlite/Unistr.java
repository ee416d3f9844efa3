package dev.flotilla.sqlite;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.sqlite.ffi.Memory;
import dev.flotilla.sqlite.ffi.SqliteApi;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The SQL function with which recent versions of the sqlite3 shell dump control characters. */
final class Unistr {
  static final long NAME = Memory.constant("unistr");
  static final long BODY = new Upcalls(MethodHandles.lookup()).pointer("call");

  private static final long INVALID = Memory.constant("invalid Unicode escape");
  private static final Pattern ESCAPE =
      Pattern.compile("\\\\(\\\\|u?\\p{XDigit}{4}|\\+\\p{XDigit}{6}|U\\p{XDigit}{8})?");

  private Unistr() {}

  static void call(long result, int count, long arguments) {
    SqliteApi api = CallingThread.caller().api();
    try (Arena arena = Arena.ofConfined()) {
      long argument = Memory.getLong(arguments);
      long address = api.valueText.call(argument);
      if (address != Memory.NULL) {
        // A character for each byte, so that text which is not UTF-8 keeps its bytes.
        String text =
            new String(Memory.getBytes(address, (int) api.valueBytes.call(argument)), ISO_8859_1);
        MemorySegment bytes =
            arena.allocateFrom(ESCAPE.matcher(text).replaceAll(Unistr::decode), ISO_8859_1);
        api.resultText.call(result, bytes.address(), bytes.byteSize() - 1, Memory.TRANSIENT);
      }
    } catch (RuntimeException e) {
      // Left alone, the failure would pass for a NULL.
      api.resultError.call(result, INVALID, -1);
    }
  }

  private static String decode(MatchResult escape) {
    String code = escape.group(1);
    if (code == null) {
      throw new IllegalArgumentException();
    }
    int digits = Character.digit(code.charAt(0), 16) < 0 ? 1 : 0;
    String character =
        code.equals("\\") ? code : Character.toString(Integer.parseInt(code.substring(digits), 16));
    return Matcher.quoteReplacement(new String(character.getBytes(UTF_8), ISO_8859_1));
  }
}
