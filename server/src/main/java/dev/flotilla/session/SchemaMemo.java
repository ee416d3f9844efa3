package dev.flotilla.session;

import dev.flotilla.pages.Header;
import dev.flotilla.sqlite.WriterMark;
import org.jspecify.annotations.Nullable;

/**
 * What has been worked out about a database's schema. All snapshots of an awake database between
 * two changes of its schema share one, so a warm request reads and hashes nothing to find a
 * connection. Thread-safe.
 */
public final class SchemaMemo {
  private volatile ConnectionPool.@Nullable Bucket bucket;
  private volatile UpgradeNeed upgradeNeed = UpgradeNeed.NONE;
  private volatile boolean hasUpgradeFailed;
  private volatile boolean hasBacklog;
  private volatile @Nullable Long backlogResumesNanos;

  /** Whether any stream has used the schema yet. */
  public boolean isKnown() {
    return bucket != null;
  }

  /** {@code backing} must hold a snapshot that has this memo. */
  ConnectionPool.Bucket bucket(Backing backing, SessionResources shared) {
    ConnectionPool.Bucket known = bucket;
    if (known == null) {
      Schema schema = SchemaReader.read(backing);
      upgradeNeed = upgradeNeedOf(backing, schema, WriterMark.of(shared.library()));
      known = shared.connections().bucket(backing.account(), schema);
      hasBacklog = known.schema.hasBacklog();
      bucket = known;
    }
    return known;
  }

  /**
   * Every commit leaves its library's version in page 1, so the mark goes wherever the pages go: to
   * replicas, branches and other shards. {@code backing} must hold a snapshot.
   */
  private static UpgradeNeed upgradeNeedOf(Backing backing, Schema schema, WriterMark own) {
    WriterMark writer =
        backing.pageCount() == 0 ? own : new WriterMark(Header.writerVersion(backing.header()));
    if (writer.version() > own.version()) {
      throw new OlderSqliteException(writer.version(), own.version());
    }
    if (writer.version() < own.version()) {
      return UpgradeNeed.OLDER_SQLITE;
    }
    if (writer.isOfRelease03()) {
      return schema.mayStorePatterns() ? UpgradeNeed.PATTERNS : UpgradeNeed.NONE;
    }
    return writer.equals(own) ? UpgradeNeed.NONE : UpgradeNeed.SECOND_LOOK;
  }

  /** Whether an {@link IndexUpgrade} is due. Its commit, if it makes one, starts a new memo. */
  boolean indexesMayBeStale() {
    return upgradeNeed != UpgradeNeed.NONE;
  }

  UpgradeNeed upgradeNeed() {
    return upgradeNeed;
  }

  void onUpgradeFailed() {
    hasUpgradeFailed = true;
  }

  /** If so, its work has yet to be noted down as an {@link IndexBacklog}. */
  boolean hasUpgradeFailed() {
    return hasUpgradeFailed;
  }

  /** Whether an {@link IndexBacklog} is to be worked on. */
  boolean hasBacklog() {
    return hasBacklog;
  }

  void pauseBacklogUntil(long nanos) {
    backlogResumesNanos = nanos;
  }

  boolean isBacklogPaused(long nowNanos) {
    Long resumesNanos = backlogResumesNanos;
    return resumesNanos != null && nowNanos - resumesNanos < 0;
  }

  /** All indexes that are still listed are left to the database's owner. */
  void onBacklogDone() {
    hasBacklog = false;
  }

  void onNoIndexToUpgrade() {
    upgradeNeed = UpgradeNeed.NONE;
  }
}
