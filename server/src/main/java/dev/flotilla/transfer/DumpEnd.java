package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.flotilla.sql.text.QuoteTracker;
import java.io.OutputStream;

/**
 * Takes one of Flotilla's own dumps, and tells whether it has come to its end. A dump has no
 * length, but its only {@code COMMIT} outside quotes and comments is its last line.
 */
public final class DumpEnd extends OutputStream {
  private static final byte[] LAST_LINE = ("\n" + DumpWriter.CLOSING).getBytes(US_ASCII);

  private final QuoteTracker quotes = QuoteTracker.asInSqlite();

  /** How much of the last line the bytes so far end with. */
  private int matched;

  @Override
  public void write(int next) {
    quotes.accept(next & 0xff);
    if (matched < LAST_LINE.length && next == LAST_LINE[matched]) {
      matched++;
    } else {
      matched = next == '\n' ? 1 : 0;
    }
  }

  public boolean isReached() {
    return matched == LAST_LINE.length && quotes.isOutside();
  }
}
