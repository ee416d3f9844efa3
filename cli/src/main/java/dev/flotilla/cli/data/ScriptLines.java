package dev.flotilla.cli.data;

import dev.flotilla.sql.text.QuoteTracker;
import dev.flotilla.transfer.QuotedLineEnds;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import org.jspecify.annotations.Nullable;

/**
 * A script's lines, as they arrive. If the first ends in a lone LF, no editor has converted the
 * line ends, so a CR is part of a value and stays. Otherwise CRLF and CR end lines too, but see
 * {@link QuotedLineEnds}.
 */
public final class ScriptLines {
  private static final String BYTE_ORDER_MARK = "\uFEFF";

  private final BufferedReader script;
  private final QuotedLineEnds reading;
  private final QuoteTracker quotes = new QuoteTracker();
  private boolean keepsReturns;
  private int count;

  public ScriptLines(Reader script, QuotedLineEnds reading) {
    this.reading = reading;
    this.script = new BufferedReader(script);
  }

  /** For text that was never a file, and so keeps every CR. */
  static ScriptLines exactly(String text) {
    ScriptLines lines = new ScriptLines(new StringReader(text), QuotedLineEnds.KEEP);
    lines.keepsReturns = true;
    return lines;
  }

  /** How many lines have been read. */
  int count() {
    return count;
  }

  /** The next line without its end, or null if there is none. */
  public @Nullable String next() throws IOException {
    StringBuilder line = new StringBuilder();
    int next = script.read();
    if (next < 0) {
      return null;
    }
    for (; next >= 0 && next != '\n' && (next != '\r' || keepsReturn()); next = script.read()) {
      line.append((char) next);
      quotes.accept(next);
    }
    quotes.accept('\n');
    if (next == '\r') {
      skipFeed();
    }
    if (++count > 1) {
      return line.toString();
    }
    keepsReturns |= next == '\n';
    return line.substring(line.indexOf(BYTE_ORDER_MARK) == 0 ? 1 : 0);
  }

  private boolean keepsReturn() throws IOException {
    if (keepsReturns || !quotes.isInQuotes()) {
      return keepsReturns;
    }
    if (reading == QuotedLineEnds.REFUSE) {
      throw new IOException(
          "line %s ends in CRLF or CR inside quotes, where the value may once have had an LF. Say which is meant, with --quoted-line-ends: lf or keep"
              .formatted(count + 1));
    }
    return reading == QuotedLineEnds.KEEP;
  }

  private void skipFeed() throws IOException {
    script.mark(1);
    if (script.read() != '\n') {
      script.reset();
    }
  }
}
