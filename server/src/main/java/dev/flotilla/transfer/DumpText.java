package dev.flotilla.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.Splitter;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.sql.text.QuoteTracker;
import dev.flotilla.sqlite.file.DiskFile;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Iterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A dump as text. Its bytes are not decoded, since a value may hold any, as it may in SQLite. */
final class DumpText {
  private static final int CHUNK_BYTES = 256 << 10;
  private static final int USUAL_STATEMENT_BYTES = 1 << 10;
  private static final Pattern SPACE_AND_COMMENTS =
      Pattern.compile("(?:[\\s;]++|\\xef\\xbb\\xbf|--[^\\n]*+|/\\*.*?\\*/)*+", Pattern.DOTALL);

  private static final Pattern QUOTE_OR_COMMENT =
      Pattern.compile(
          "'[^']*+'?|\"[^\"]*+\"?|`[^`]*+`?|\\[[^]]*+]?|/\\*.*?(?:\\*/|\\z)|(--[^\\n]*+)",
          Pattern.DOTALL);

  private static final Pattern SQL_AFTER_RETURN = Pattern.compile("\\r[ \\t]*+(?!--)\\S");

  private static final Pattern STATEMENT_START =
      Pattern.compile(
          "(?i)\\z|/\\*|(ALTER|ANALYZE|ATTACH|BEGIN|COMMIT|CREATE|DELETE|DETACH|DROP|END|EXPLAIN|INSERT|PRAGMA"
              + "|REINDEX|RELEASE|REPLACE|ROLLBACK|SAVEPOINT|SELECT|UPDATE|VACUUM|VALUES|WITH)\\b(?!,)");
  private static final Pattern FIELDS = Pattern.compile("\\s*+[^\\n,;\\t]*+[,;\\t][^\\n]");

  /** Our line before a definition whose comment would be taken for one that swallows lines. */
  private static final String AS_DEFINED = "-- Each CR below is part of the definition.\n";

  /** The shell's own command at the top of what its {@code .recover} writes. */
  private static final String SHELL_PREAMBLE = ".dbconfig defensive off";

  private final DiskFile file;
  private final int statementBytes;

  /** Whether a CR is left that no LF follows. */
  private boolean hasLoneReturn;

  DumpText(DiskFile file, int statementBytes) {
    this.file = file;
    this.statementBytes = statementBytes;
  }

  /**
   * Refuses what is not text, and undoes a conversion of the whole file's line ends. Any other CR
   * is part of a value, or space to SQLite.
   */
  void normalize(QuotedLineEnds reading) throws IOException {
    boolean hasReturn = false;
    boolean hasFeed = false;
    boolean hasLoneFeed = false;
    byte previous = 0;
    long offset = 0;
    for (long size = file.size(); offset < size; ) {
      for (byte next : file.read(offset, CHUNK_BYTES)) {
        if (next == 0) {
          throw notText(offset);
        }
        hasReturn |= next == '\r';
        hasFeed |= next == '\n';
        hasLoneFeed |= next == '\n' && previous != '\r';
        hasLoneReturn |= previous == '\r' && next != '\n';
        previous = next;
        offset++;
      }
    }
    refuseIfNotSql();
    if (hasReturn && !hasLoneFeed && endsALineOfSql(hasFeed ? '\n' : '\r')) {
      replaceWithFeeds(hasFeed ? "\r\n" : "\r", reading);
      hasLoneReturn &= hasFeed;
    }
  }

  /**
   * Only LF ends a {@code --} comment, so one would swallow the lines after it that end in CR. But
   * a schema keeps its comments, and a dump with LF has them as they are, whatever they hold.
   */
  void refuseSwallowedLines(long offset) throws IOException {
    if (!hasLoneReturn) {
      return;
    }
    int comment = swallowingComment(statementAt(offset));
    if (comment >= 0) {
      long at = offset + comment;
      throw Code.BAD_REQUEST.because(
          "the dump mixes line ends: the comment at line %s, byte %s ends in CR, so it would hide the SQL after it; save the dump with LF throughout"
              .formatted(lineAt(at), at));
    }
  }

  /** A definition as a dump must have it, so that {@link #refuseSwallowedLines} lets it pass. */
  static String vouchedFor(String definition) {
    return swallowingComment("\n" + definition) < 0 ? definition : AS_DEFINED + definition;
  }

  /** Where the first one starts, or -1. */
  private static int swallowingComment(String statement) {
    int gap = gapBefore(statement);
    boolean isDumpedSchema = statement.startsWith("\nCREATE ", gap - 1);
    boolean isVouchedFor = statement.startsWith(AS_DEFINED, gap - AS_DEFINED.length());
    for (Matcher found = QUOTE_OR_COMMENT.matcher(statement); found.find(); ) {
      String comment = found.group(1);
      if (comment != null
          && SQL_AFTER_RETURN.matcher(comment).find()
          && (!isDumpedSchema
              || found.start() < gap
              || (comment.contains(";\r") && !isVouchedFor))) {
        return found.start();
      }
    }
    return -1;
  }

  private void refuseIfNotSql() throws IOException {
    String start = read(start(), CHUNK_BYTES).replace('\r', '\n');
    if (!STATEMENT_START.matcher(start.substring(gapBefore(start))).lookingAt()
        && FIELDS.matcher(start).lookingAt()) {
      throw Code.BAD_REQUEST.because(
          "syntax error at line "
              + lineOfStatement(start())
              + ": the upload is neither a SQLite file nor SQL; if it is CSV, import it with"
              + " flotilla db import --csv");
    }
  }

  private Failure notText(long offset) throws IOException {
    return Code.BAD_REQUEST.because(
        "the upload is neither a SQLite file nor SQL in UTF-8: see line %s, byte %s of the file; unpack it, decrypt it or save it as UTF-8"
            .formatted(lineAt(offset), offset));
  }

  /** A dump of one line has line ends only in its values. */
  private boolean endsALineOfSql(char end) throws IOException {
    QuoteTracker quotes = new QuoteTracker();
    for (byte next : file.read(0, statementBytes)) {
      if (next == end && !quotes.isInQuotes()) {
        return true;
      }
      quotes.accept(Byte.toUnsignedInt(next));
    }
    return false;
  }

  private void replaceWithFeeds(String lineEnd, QuotedLineEnds reading) throws IOException {
    QuoteTracker quotes = new QuoteTracker();
    long line = 1;
    long written = 0;
    for (long offset = 0, size = file.size(); offset < size; ) {
      String chunk = read(offset, CHUNK_BYTES);
      // A CR at the end waits for the LF that may follow it.
      int whole = chunk.length() - (chunk.length() == CHUNK_BYTES && chunk.endsWith("\r") ? 1 : 0);
      StringBuilder changed = new StringBuilder(whole);
      for (Iterator<String> lines =
              Splitter.on(lineEnd).split(chunk.substring(0, whole)).iterator();
          lines.hasNext(); ) {
        String text = lines.next();
        text.chars().forEach(quotes::accept);
        changed.append(text);
        if (lines.hasNext()) {
          changed.append(quotes.isInQuotes() ? quoted(lineEnd, reading, line) : "\n");
          quotes.accept('\n');
          line++;
        }
      }
      file.write(MemorySegment.ofArray(changed.toString().getBytes(ISO_8859_1)), written);
      written += changed.length();
      offset += whole;
    }
    file.truncate(written);
  }

  private static String quoted(String lineEnd, QuotedLineEnds reading, long line) {
    return switch (reading) {
      case LF -> "\n";
      case KEEP -> lineEnd;
      case REFUSE ->
          throw Code.BAD_REQUEST.because(
              ("line %s of the dump ends in %s inside quotes, as all of its lines do, so the value"
                   + " may once have had an LF there. Say which is meant, with --quoted-line-ends"
                   + " or the parameter %s: lf or keep")
                  .formatted(
                      line, lineEnd.length() == 1 ? "CR" : "CRLF", QuotedLineEnds.PARAMETER));
    };
  }

  /** Whether it is no more than the start of a dump, and so may end before the BEGIN. */
  boolean endsInOpening() throws IOException {
    return DumpWriter.OPENING.startsWith(read(0, DumpWriter.OPENING.length() + 1));
  }

  /** Where its SQL starts. */
  long start() throws IOException {
    return read(0, SHELL_PREAMBLE.length()).equals(SHELL_PREAMBLE) ? SHELL_PREAMBLE.length() : 0;
  }

  /** The first statement after an offset, with what comes before it: a character for each byte. */
  String statementAt(long offset) throws IOException {
    for (int bytes = USUAL_STATEMENT_BYTES; ; bytes = Math.min(2 * bytes, statementBytes)) {
      String text = read(offset, bytes);
      int gap = gapBefore(text);
      int length = SqlSplitter.lengthOfFirst(text.substring(gap));
      if (length >= 0 || text.length() < bytes || bytes == statementBytes) {
        return length < 0 ? text : text.substring(0, gap + length);
      }
    }
  }

  /** SQLite takes a comment that never ends for the rest of the file, whatever that holds. */
  void refuseEndlessComment(long lastStatement) throws IOException {
    SqlSplitter splitter = new SqlSplitter();
    splitter.feed(read(lastStatement, statementBytes));
    if (splitter.closer().equals("*/")) {
      throw Code.BAD_REQUEST.because(
          "the dump is cut short: a comment at or after line %s is never closed"
              .formatted(lineOfStatement(lastStatement)));
    }
  }

  /** The line on which the first statement after an offset starts. */
  long lineOfStatement(long offset) throws IOException {
    return lineAt(offset + gapBefore(read(offset, CHUNK_BYTES)));
  }

  static int gapBefore(String statement) {
    Matcher gap = SPACE_AND_COMMENTS.matcher(statement);
    return gap.lookingAt() ? gap.end() : 0;
  }

  private String read(long offset, int bytes) throws IOException {
    return new String(file.read(offset, bytes), ISO_8859_1);
  }

  private long lineAt(long end) throws IOException {
    long line = 1;
    for (long offset = 0; offset < end; offset += CHUNK_BYTES) {
      for (byte next : file.read(offset, (int) Math.min(CHUNK_BYTES, end - offset))) {
        line += next == '\n' ? 1 : 0;
      }
    }
    return line;
  }
}
