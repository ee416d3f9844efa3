package dev.flotilla.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Strings.nullToEmpty;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The rows of a CSV file that are not blank, as a spreadsheet has saved them. */
final class CsvRows {
  /** Takes one row. {@code line} is the one on which it ends. */
  interface Reader<E extends Exception> {
    void read(List<String> fields, long line) throws E;
  }

  /** Excel may name the delimiter in a first line that starts so. */
  private static final String HINT = "sep=";

  private static final Pattern QUOTED_FIELD = Pattern.compile("(?<![^\t;,\r\n])(?:\"[^\"]*+\")++");
  private static final int MAX_HEADER_CHARS = 1 << 20;

  private final Path file;
  private final CsvOptions options;
  private final int linesBefore;
  private final char delimiter;

  CsvRows(Path file, CsvOptions options) throws IOException {
    checkArgument(options.skippedLines >= 0, "--skip must not be negative");
    this.file = file;
    this.options = options;
    String first;
    try (BufferedReader text = open(options.skippedLines)) {
      first = nullToEmpty(text.readLine());
    } catch (CharacterCodingException e) {
      throw explain(e);
    }
    boolean isHint = first.startsWith(HINT) && first.length() == HINT.length() + 1;
    this.linesBefore = options.skippedLines + (isHint ? 1 : 0);
    if (options.delimiter != null) {
      this.delimiter = options.delimiter;
    } else {
      this.delimiter = isHint ? first.charAt(HINT.length()) : findDelimiter();
    }
    if (delimiter == '\t' && options.hasQuotes == null) {
      refuseDoubtfulQuotes();
    }
  }

  char delimiter() {
    return delimiter;
  }

  <E extends Exception> void forEach(Reader<E> reader) throws IOException, E {
    forEach(mayHaveQuotes(), reader);
  }

  private <E extends Exception> void forEach(boolean hasQuotes, Reader<E> reader)
      throws IOException, E {
    try (CSVParser parser = parse(delimiter, hasQuotes)) {
      for (CSVRecord row : parser) {
        if (hasText(row)) {
          reader.read(row.toList(), linesBefore + parser.getCurrentLineNumber());
        }
      }
    } catch (UncheckedIOException e) {
      throw explain(requireNonNull(e.getCause()));
    }
  }

  private boolean mayHaveQuotes() {
    return requireNonNullElse(options.hasQuotes, true);
  }

  private static boolean hasText(CSVRecord row) {
    return !row.stream().allMatch(String::isBlank);
  }

  /**
   * The comma comes last, since a column's name often has one, which needs no quotes if something
   * else parts the fields.
   */
  private char findDelimiter() throws IOException {
    CharBuffer start = CharBuffer.allocate(MAX_HEADER_CHARS);
    try (BufferedReader text = open(linesBefore)) {
      while (start.hasRemaining() && text.read(start) >= 0) {
        // A read may be short.
      }
    } catch (CharacterCodingException e) {
      throw explain(e);
    }
    String rows = start.flip().toString();
    String header =
        (mayHaveQuotes() ? QUOTED_FIELD.matcher(rows).replaceAll("name") : rows)
            .lines()
            .filter(line -> !CharMatcher.anyOf(",;").removeFrom(line).isBlank())
            .findFirst()
            .orElse("");
    return header.contains("\t") ? '\t' : header.contains(";") ? ';' : ',';
  }

  /**
   * Many programs write tabs with no quoting. A field that starts with a quote then swallows rows.
   */
  private void refuseDoubtfulQuotes() throws IOException {
    IntSummaryStatistics widths = new IntSummaryStatistics();
    IntSummaryStatistics filledWidths = new IntSummaryStatistics();
    forEach(
        /* hasQuotes= */ false,
        (fields, _) -> {
          widths.accept(fields.size());
          filledWidths.accept((int) fields.reversed().stream().dropWhile(String::isBlank).count());
        });
    if (filledWidths.getMax() <= widths.getMin()) {
      forEach((fields, line) ->
          checkArgument(
              fields.stream().allMatch(CharMatcher.anyOf("\r\n")::matchesNoneOf),
              "line %s ends a field of several lines, but each of them could also be a row; say"
                  + " which with --quotes or --no-quotes",
              line));
    }
  }

  private CSVParser parse(char between, boolean hasQuotes) throws IOException {
    CSVFormat.Builder format = CSVFormat.DEFAULT.builder().setDelimiter(between);
    return (hasQuotes ? format : format.setQuote(null)).get().parse(open(linesBefore));
  }

  private BufferedReader open(int skippedLines) throws IOException {
    BufferedReader text = Files.newBufferedReader(file, options.encoding);
    try {
      text.mark(1);
      if (text.read() != '\uFEFF') {
        text.reset();
      }
      for (int line = 0; line < skippedLines && text.readLine() != null; ) {
        line++;
      }
      return text;
    } catch (IOException e) {
      text.close();
      throw explain(e);
    }
  }

  private IOException explain(IOException error) {
    return new IOException(
        error instanceof CharacterCodingException
            ? "the file is not "
                + options.encoding
                + "; save it as \"CSV UTF-8\", or give its --encoding"
            : "the file cannot be read as CSV: "
                + error.getMessage()
                + "; if its quotes are plain text, pass --no-quotes",
        error);
  }
}
