package dev.flotilla.sql.resource;

import dev.flotilla.pages.Header;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.metadata.WriterVersion;

/**
 * A newer SQLite has written the database. This one might misread its schema, or write what breaks
 * its indexes, so it runs nothing there.
 */
public final class OlderSqliteException extends RuntimeException {
  public OlderSqliteException(int writer, int own) {
    super(
        "SQLite %s has written it, and the host has only %s; upgrade the host's SQLite"
            .formatted(spell(writer), spell(own)));
  }

  /** For a database that is about to arrive, with this first page. */
  public static void refuseIfNewer(byte[] header, WriterVersion own) {
    int writer = new WriterVersion(Header.writerVersion(header)).version();
    if (writer > own.version()) {
      throw Code.UNAVAILABLE.because(
          "the edge has SQLite %s, and the database's host only %s; use an edge that is not yet upgraded, or wait for the hosts' upgrade"
              .formatted(spell(writer), spell(own.version())));
    }
  }

  private static String spell(int version) {
    return "%s.%s.%s".formatted(version / 1_000_000, version / 1_000 % 1_000, version % 1_000);
  }
}
