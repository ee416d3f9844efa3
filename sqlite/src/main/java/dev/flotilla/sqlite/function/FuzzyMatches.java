package dev.flotilla.sqlite.function;

import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.ibm.icu.text.Transliterator;
import java.util.Arrays;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.apache.commons.codec.language.Caverphone2;
import org.apache.commons.codec.language.RefinedSoundex;
import org.apache.commons.codec.language.Soundex;
import org.apache.commons.text.similarity.DamerauLevenshteinDistance;
import org.apache.commons.text.similarity.HammingDistance;
import org.apache.commons.text.similarity.JaroWinklerSimilarity;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** How alike two texts are, and how one sounds. */
final class FuzzyMatches {
  /** This limit bounds the table of the true Damerau distance to 16 MiB. */
  private static final long MAX_PRODUCT = 1 << 22;

  /** These functions are for names and words, and take microseconds for each character. */
  private static final int MAX_SPELLED_BYTES = 64 << 10;

  private static final CharMatcher LETTERS =
      CharMatcher.inRange('a', 'z').or(CharMatcher.inRange('A', 'Z'));
  private static final Pattern NOT_ASCII = Pattern.compile("\\P{ASCII}");
  private static final Supplier<Transliterator> TO_ASCII =
      Suppliers.memoize(() -> Transliterator.getInstance("Any-Latin; Latin-ASCII"));

  private FuzzyMatches() {}

  static void addTo(FunctionList list) {
    addMeasure(list, "levenshtein fuzzy_leven", LevenshteinDistance.getDefaultInstance()::apply);
    addMeasure(list, "osa_distance fuzzy_osadist", new DamerauLevenshteinDistance()::apply);
    addMeasure(list, "dlevenshtein fuzzy_damlev", Damerau::distance);
    addMeasure(list, "jaro_winkler fuzzy_jarowin", new JaroWinklerSimilarity()::apply);
    addMeasure(
        list,
        "hamming fuzzy_hamming",
        (a, b) -> a.length() == b.length() ? new HammingDistance().apply(a, b) : -1);
    addSpelling(list, "fuzzy_soundex", text -> Soundex.US_ENGLISH.encode(LETTERS.retainFrom(text)));
    addSpelling(
        list,
        "rsoundex fuzzy_rsoundex",
        text -> RefinedSoundex.US_ENGLISH.encode(LETTERS.retainFrom(text)));
    addSpelling(list, "caverphone fuzzy_caver", new Caverphone2()::encode);
    addSpelling(
        list,
        "translit fuzzy_translit",
        text -> NOT_ASCII.matcher(TO_ASCII.get().transliterate(text)).replaceAll("?"));
  }

  private static void addMeasure(
      FunctionList list, String names, BiFunction<String, String, Number> measure) {
    list.scalar(
        names,
        2,
        given -> {
          given.beforeComparing(given.size(0) + 1, given.size(1) + 1, MAX_PRODUCT);
          given.arguments().beforeHolding(Integer.BYTES * given.size(0) * given.size(1));
          String a = given.text(0);
          String b = given.text(1);
          int[] alphabet =
              (a.length() < b.length() ? a : b).codePoints().distinct().sorted().toArray();
          return measure.apply(spellIn(alphabet, a), spellIn(alphabet, b));
        });
  }

  /**
   * The measures count chars, of which an emoji has two. This gives one for each code point, and
   * the same for all that the other text lacks, since only matches between the two texts count.
   */
  private static String spellIn(int[] alphabet, String text) {
    StringBuilder spelled = new StringBuilder(text.length());
    text.codePoints()
        .forEach(
            point -> spelled.append((char) Math.max(Arrays.binarySearch(alphabet, point) + 1, 0)));
    return spelled.toString();
  }

  private static void addSpelling(FunctionList list, String names, UnaryOperator<String> spelling) {
    list.scalar(
        names,
        1,
        given -> {
          if (given.size(0) > MAX_SPELLED_BYTES) {
            throw given.error("the limit on its text is " + MAX_SPELLED_BYTES + " bytes");
          }
          given.arguments().beforeLongWork();
          return spelling.apply(given.text(0));
        });
  }
}
