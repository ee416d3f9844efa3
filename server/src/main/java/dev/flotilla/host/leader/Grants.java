package dev.flotilla.host.leader;

import dev.flotilla.catalog.Reaches;
import dev.flotilla.fleet.Limits;
import dev.flotilla.pages.Page;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.shard.Grant;

/** Checks a call against the database's own record, and throws if that forbids it. */
public final class Grants {
  private Grants() {}

  public static void checkRead(Grant grant, Database database) {
    if (grant.hasReach()) {
      checkReach(grant.getReach(), database);
    }
    if (grant.getAccount() != database.getAccount()
        || (grant.hasGroup() && !isOfGroup(grant, database))) {
      throw Code.FORBIDDEN.because("the token is for another group or account");
    }
    if (grant.hasTokenGeneration() && grant.getTokenGeneration() != database.getTokenGeneration()) {
      throw Code.UNAUTHORIZED.because(
          "the database's tokens have been rotated since this one was made");
    }
    if (database.getConfiguration().getBlockReads()) {
      throw Code.BLOCKED.because("the database's configuration has block_reads set");
    }
  }

  /**
   * The refusal denies the database, so that the caller cannot tell it from one that does not
   * exist.
   */
  public static void checkReach(Reach reach, Database database) {
    if (!Reaches.covers(reach, database)) {
      throw Code.NOT_FOUND.because("there is no database named " + database.getName());
    }
  }

  public static void checkWrite(Grant grant, Database database) {
    checkRead(grant, database);
    if (grant.getReadOnly()) {
      throw Code.FORBIDDEN.because("the token is read-only");
    }
    if (database.getConfiguration().getBlockWrites()) {
      throw Code.BLOCKED.because("the database's configuration has block_writes set");
    }
  }

  /** For a write of a whole file. */
  public static void checkSize(int pages, Database database, Limits limits) {
    long ownLimit = database.getConfiguration().getSizeLimitBytes();
    long limit =
        ownLimit == 0 ? limits.databaseBytes() : Math.min(limits.databaseBytes(), ownLimit);
    if ((long) pages * Page.BYTES > limit) {
      throw Code.TOO_LARGE.because(
          "the file is over the database's size limit of " + limit + " bytes");
    }
  }

  private static boolean isOfGroup(Grant grant, Database database) {
    return grant.getGroup().equals(database.getGroup())
        && grant.getGroupId().equals(database.getGroupId());
  }
}
