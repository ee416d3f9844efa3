package dev.flotilla.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** Damages valid input a little, so that a parser gets far into it before it meets the fault. */
public final class Mutator {
  /** Values at the edges of their types, and the syntax of JSON, SQL, HTTP and protobuf. */
  private static final List<String> AWKWARD =
      Splitter.on('|')
          .splitToList(
              "0|-1|1|255|65536|2147483647|2147483648|-2147483649|4294967296|9223372036854775807|9223372036854775808|1e999|-0.0|1e-999|0.5|null|true|[]|{}|[[]]|\"\"|\"-1\"|\"\\ud800\"|\"\\u0000\"|\"|'|\\|,|:|;|--|/*|%|%zz|\r\n"
                  + "|\n"
                  + "|\r"
                  + "| |\0|\377|\300\200|\355\240\200"
                  + "|\357\273\277|\177\377\377\377|\377\377\377\377\017"
                  + "|\377\377\377\377\377\377\377\377\377\001");

  private static final Pattern TOKEN = Pattern.compile("\"[^\"]*\"|'[^']*'|-?[\\w.]+");

  private Mutator() {}

  public static <T> T pick(Random random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Makes one change half of the time, two a quarter of the time, and so on. */
  public static byte[] mutate(Random random, byte[] valid) {
    StringBuilder bytes = new StringBuilder(new String(valid, ISO_8859_1));
    do {
      change(random, bytes);
    } while (random.nextBoolean());
    return bytes.toString().getBytes(ISO_8859_1);
  }

  /** Keeps the length, for formats in which any shift is the end. */
  public static byte[] overwrite(Random random, byte[] valid) {
    byte[] bytes = valid.clone();
    do {
      byte[] patch =
          random.nextBoolean()
              ? new byte[] {(byte) random.nextInt()}
              : pick(random, AWKWARD).getBytes(ISO_8859_1);
      int at = random.nextInt(random.nextInt(4) == 0 ? Math.min(128, bytes.length) : bytes.length);
      System.arraycopy(patch, 0, bytes, at, Math.min(patch.length, bytes.length - at));
    } while (random.nextBoolean());
    return bytes;
  }

  private static void change(Random random, StringBuilder bytes) {
    if (bytes.isEmpty()) {
      bytes.append(pick(random, AWKWARD));
      return;
    }
    int from = random.nextInt(bytes.length());
    int until = Math.min(bytes.length(), from + 1 + random.nextInt(1 << random.nextInt(7)));
    switch (random.nextInt(12)) {
      case 0 -> bytes.setCharAt(from, (char) (bytes.charAt(from) ^ 1 << random.nextInt(8)));
      case 1 -> bytes.setCharAt(from, (char) random.nextInt(256));
      case 2 -> bytes.delete(from, until);
      case 3 -> bytes.setLength(from);
      case 4 -> bytes.insert(random.nextInt(bytes.length()), bytes.substring(from, until));
      case 5 -> bytes.insert(from, bytes.substring(from, until).repeat(1 << random.nextInt(8)));
      case 6 -> bytes.insert(from, pick(random, AWKWARD));
      case 7 -> bytes.replace(from, until, pick(random, AWKWARD));
      default -> replaceToken(random, bytes);
    }
  }

  /** The syntax then usually holds, and the meaning does not. */
  private static void replaceToken(Random random, StringBuilder bytes) {
    List<MatchResult> tokens = TOKEN.matcher(bytes.toString()).results().toList();
    if (!tokens.isEmpty()) {
      MatchResult token = pick(random, tokens);
      String other = random.nextBoolean() ? pick(random, AWKWARD) : pick(random, tokens).group();
      bytes.replace(token.start(), token.end(), other);
    }
  }
}
