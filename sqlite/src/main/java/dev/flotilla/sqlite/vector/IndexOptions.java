package dev.flotilla.sqlite.vector;

import static dev.flotilla.sqlite.SqlFunction.error;

import com.google.common.base.Ascii;
import dev.flotilla.sqlite.error.SqliteException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The options of a vector index, such as {@code 'metric=l2'}. All but the metric tune libSQL's
 * graph, which an exact search has no use for. They are checked all the same, so that a definition
 * that is accepted here is accepted there.
 */
public final class IndexOptions {
  private static final Pattern NONZERO_INTEGER = Pattern.compile("[-+]?0*+[1-9]\\d{0,8}(?!\\d)");
  private static final Pattern REAL =
      Pattern.compile("\\s*+[-+]?(\\d++\\.?\\d*+|\\.\\d++)(e[-+]?\\d++)?\\s*+");

  private Metric metric = Metric.COSINE;
  private boolean compressesToBits;

  private IndexOptions() {}

  /** The metric that the options choose. Throws if they are wrong for an index of that shape. */
  public static Metric check(List<String> options, Shape shape) {
    IndexOptions chosen = new IndexOptions();
    options.forEach(chosen::apply);
    if (chosen.metric != Metric.COSINE
        && (chosen.compressesToBits || shape.type() == VectorType.FLOAT1BIT)) {
      throw error(
          "vector index: unable to initialize diskann: 1-bit compression available only for cosine"
              + " metric");
    }
    return chosen.metric;
  }

  private void apply(String option) {
    int sign = option.indexOf('=');
    if (sign < 0) {
      throw invalid(option, "unexpected parameter format");
    }
    String value = Ascii.toLowerCase(option.substring(sign + 1));
    switch (Ascii.toLowerCase(option.substring(0, sign))) {
      case "type" -> choose(option, value, "diskann");
      case "metric" ->
          metric = choose(option, value, "cosine", "l2").equals("l2") ? Metric.L2 : Metric.COSINE;
      case "compress_neighbors" ->
          compressesToBits =
              choose(option, value, "float1bit", "float8", "float16", "floatb16", "float32")
                  .equals("float1bit");
      case "alpha" -> {
        if (!REAL.matcher(value).matches()) {
          throw invalid(option, "invalid representation of floating point vector index parameter");
        }
      }
      case "search_l", "insert_l", "max_neighbors" -> {
        if (!NONZERO_INTEGER.matcher(value).lookingAt()) {
          throw invalid(option, "invalid representation of integer vector index parameter");
        }
        if (value.startsWith("-")) {
          throw invalid(option, "integer vector index parameter must be positive");
        }
      }
      default -> throw invalid(option, "invalid parameter");
    }
  }

  /** A value may be cut short, as in {@code metric=cos}. */
  private static String choose(String option, String value, String... choices) {
    return Stream.of(choices)
        .filter(choice -> choice.startsWith(value))
        .findFirst()
        .orElseThrow(() -> invalid(option, "invalid parameter"));
  }

  private static SqliteException invalid(String option, String problem) {
    return error("vector index: invalid vector index parameter '" + option + "': " + problem);
  }
}
