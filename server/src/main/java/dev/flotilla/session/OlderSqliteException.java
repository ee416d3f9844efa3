package dev.flotilla.session;

import dev.flotilla.pages.Header;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.sqlite.WriterMark;

/**
 * A newer SQLite has written the database. This one might misread its schema, or write what breaks
 * its indexes, so it runs nothing there.
 */
public final class OlderSqliteException extends RuntimeException {
  private OlderSqliteException(int writer, int own) {
    super(
        "SQLite %s has written it, and the host has only %s; upgrade the host's SQLite"
            .formatted(spell(writer), spell(own)));
  }

  /**
   * Every commit leaves its library's version in page 1, so the mark goes wherever the pages go: to
   * replicas, branches and other shards. {@code backing} must hold a snapshot.
   */
  static IndexUpgrade.Need check(Backing backing, Schema schema, WriterMark own) {
    WriterMark writer =
        backing.pageCount() == 0 ? own : new WriterMark(Header.writerVersion(backing.header()));
    if (writer.version() > own.version()) {
      throw new OlderSqliteException(writer.version(), own.version());
    }
    if (writer.version() < own.version()) {
      return IndexUpgrade.Need.OLDER_SQLITE;
    }
    if (writer.isOfRelease03()) {
      return schema.mayStorePatterns() ? IndexUpgrade.Need.PATTERNS : IndexUpgrade.Need.NONE;
    }
    return writer.equals(own) ? IndexUpgrade.Need.NONE : IndexUpgrade.Need.SECOND_LOOK;
  }

  /** For a database that is about to arrive, with this first page. */
  public static void refuseIfNewer(byte[] header, WriterMark own) {
    int writer = new WriterMark(Header.writerVersion(header)).version();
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
