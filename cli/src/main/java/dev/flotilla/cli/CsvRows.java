package dev.flotilla.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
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
      first = firstRowUnquoted(text);
    } catch (CharacterCodingException e) {
      throw explain(e);
    }
    boolean isHint = first.startsWith(HINT) && first.length() == HINT.length() + 1;
    this.linesBefore = options.skippedLines + (isHint ? 1 : 0);
    this.delimiter =
        requireNonNullElse(
            options.delimiter, isHint ? first.charAt(HINT.length()) : delimiterOf(first));
  }

  char delimiter() {
    return delimiter;
  }

  <E extends Exception> void forEach(Reader<E> reader) throws IOException, E {
    CSVFormat format = CSVFormat.DEFAULT.builder().setDelimiter(delimiter).get();
    try (CSVParser parser = format.parse(open(linesBefore))) {
      for (CSVRecord row : parser) {
        if (!row.stream().allMatch(String::isBlank)) {
          reader.read(row.toList(), linesBefore + parser.getCurrentLineNumber());
        }
      }
    } catch (UncheckedIOException e) {
      throw explain(requireNonNull(e.getCause()));
    }
  }

  /** The first row that is not blank, less what it has in quotes. */
  private static String firstRowUnquoted(BufferedReader text) throws IOException {
    StringBuilder row = new StringBuilder();
    boolean isQuoted = false;
    for (int next = text.read(); next >= 0; next = text.read()) {
      isQuoted ^= next == '"';
      if (!isQuoted && (next == '\n' || next == '\r')) {
        if (!row.toString().isBlank()) {
          break;
        }
        row.setLength(0);
      } else if (!isQuoted) {
        row.append((char) next);
      }
    }
    return row.toString();
  }

  /**
   * A column's name often has a comma, which needs no quotes if something else parts the fields.
   */
  private static char delimiterOf(String header) {
    return Stream.of('\t', ';').filter(it -> header.indexOf(it) >= 0).findFirst().orElse(',');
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
            : "the file cannot be read as CSV: " + error.getMessage(),
        error);
  }
}
