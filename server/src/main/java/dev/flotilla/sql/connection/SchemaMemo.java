package dev.flotilla.sql.connection;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.Header;
import dev.flotilla.sql.resource.OlderSqliteException;
import dev.flotilla.sql.schema.Schema;
import dev.flotilla.sql.schema.UpgradeNeed;
import dev.flotilla.sqlite.Edition;
import dev.flotilla.sqlite.Sqlite;
import dev.flotilla.sqlite.metadata.WriterVersion;
import java.lang.ref.WeakReference;
import org.jspecify.annotations.Nullable;

/**
 * What has been worked out about a database's schema. All snapshots of an awake database between
 * two changes of its schema share one, so a warm request reads and hashes nothing to find a
 * connection. Thread-safe.
 */
public final class SchemaMemo {
  /** Every awake database counts for the same few bytes, so none may keep a larger schema. */
  private static final long MAX_KEPT_BYTES = 2048;

  private volatile ConnectionPool.@Nullable Bucket bucket;

  /** In place of that for a larger one. It lasts while a connection, which is counted, has it. */
  private volatile @Nullable WeakReference<ConnectionPool.Bucket> largeBucket;

  private volatile @Nullable ConnectionPool pool;
  private volatile UpgradeNeed upgradeNeed = UpgradeNeed.NONE;
  private volatile boolean keepsFirstEdition;
  private volatile boolean hasUncheckedWords;
  private volatile boolean hasUpgradeFailed;
  private volatile boolean hasBacklog;
  private volatile @Nullable Long backlogResumesNanos;

  /** Whether any stream has used the schema yet. */
  public boolean isKnown() {
    return bucket != null || largeBucket != null;
  }

  public void onDatabaseDeleted() {
    ConnectionPool.Bucket known = keptBucket();
    if (known != null) {
      requireNonNull(pool).onUserDeleted(known);
    }
  }

  /**
   * Takes note of a snapshot that has this memo, and finds its schema's bucket.
   *
   * @param header null if the database has no page
   */
  ConnectionPool.Bucket learn(
      Schema schema, byte @Nullable [] header, long account, SessionResources shared) {
    if (!isKnown()) {
      noteNeeds(schema, header, shared.library());
    }
    ByteString format = header == null ? ByteString.EMPTY : Header.format(header);
    ConnectionPool.Bucket found = shared.connections().bucket(account, format, schema);
    found.users++;
    pool = shared.connections();
    if (schema.heapBytes() > MAX_KEPT_BYTES) {
      largeBucket = new WeakReference<>(found);
    } else {
      bucket = found;
    }
    return found;
  }

  ConnectionPool.@Nullable Bucket keptBucket() {
    WeakReference<ConnectionPool.Bucket> large = largeBucket;
    return large == null ? bucket : large.get();
  }

  private void noteNeeds(Schema schema, byte @Nullable [] header, Sqlite library) {
    WriterVersion writer =
        header == null
            ? WriterVersion.of(library)
            : new WriterVersion(Header.writerVersion(header));
    upgradeNeed = upgradeNeedOf(writer.withWordsChecked(false), schema, library);
    hasUncheckedWords =
        schema.mayHaveDoubtfulWords()
            && (!writer.areWordsChecked() || upgradeNeed == UpgradeNeed.OLDER_SQLITE);
    keepsFirstEdition = mayStoreFirstEdition(writer, schema);
    hasBacklog = schema.hasBacklog();
  }

  /**
   * Every commit leaves its library's version in page 1, so that version goes wherever the pages
   * go: to replicas, branches and other shards.
   */
  private static UpgradeNeed upgradeNeedOf(WriterVersion writer, Schema schema, Sqlite library) {
    WriterVersion own = WriterVersion.of(library, writer.edition());
    if (writer.version() > own.version()) {
      throw new OlderSqliteException(writer.version(), own.version());
    }
    if (writer.version() < own.version()) {
      return UpgradeNeed.OLDER_SQLITE;
    }
    if (!writer.isOfRelease03() && !writer.equals(own)) {
      return UpgradeNeed.SECOND_LOOK;
    }
    if (writer.isOfRelease03() && schema.mayStorePatterns()) {
      return UpgradeNeed.PATTERNS;
    }
    return mayStoreFirstEdition(writer, schema)
        ? UpgradeNeed.REGULAR_EXPRESSIONS
        : UpgradeNeed.NONE;
  }

  private static boolean mayStoreFirstEdition(WriterVersion writer, Schema schema) {
    return writer.edition() == Edition.FIRST && schema.mayStoreRegularExpressions();
  }

  /** Whether statements must compute as the indexes did, until an upgrade has rebuilt those. */
  boolean keepsFirstEdition() {
    return keepsFirstEdition;
  }

  /** Whether a commit must leave {@link UpgradeNeed#WORDS} to come. */
  boolean hasUncheckedWords() {
    return hasUncheckedWords;
  }

  /** Whether an {@code IndexUpgrade} is due. Its commit, if it makes one, starts a new memo. */
  boolean isUpgradeDue(int fleetLevel) {
    return switch (upgradeNeed()) {
      case NONE -> false;
      case REGULAR_EXPRESSIONS -> Edition.atLevel(fleetLevel) != Edition.FIRST;
      case WORDS -> fleetLevel >= WriterVersion.CHECKED_WORDS_LEVEL;
      case SECOND_LOOK, PATTERNS, OLDER_SQLITE -> true;
    };
  }

  public UpgradeNeed upgradeNeed() {
    UpgradeNeed need = upgradeNeed;
    return need == UpgradeNeed.NONE && hasUncheckedWords ? UpgradeNeed.WORDS : need;
  }

  public void onUpgradeFailed() {
    hasUpgradeFailed = true;
  }

  /** If so, its work has yet to be noted down as an {@code IndexBacklog}. */
  public boolean hasUpgradeFailed() {
    return hasUpgradeFailed;
  }

  /** Whether an {@code IndexBacklog} is to be worked on. */
  public boolean hasBacklog() {
    return hasBacklog;
  }

  public void pauseBacklogUntil(long nanos) {
    backlogResumesNanos = nanos;
  }

  public boolean isBacklogPaused(long nowNanos) {
    Long resumesNanos = backlogResumesNanos;
    return resumesNanos != null && nowNanos - resumesNanos < 0;
  }

  /** All indexes that are still listed are left to the database's owner. */
  public void onBacklogDone() {
    hasBacklog = false;
  }

  public void onNoIndexToUpgrade(UpgradeNeed need) {
    if (need == UpgradeNeed.WORDS) {
      hasUncheckedWords = false;
    } else {
      keepsFirstEdition = false;
      upgradeNeed = UpgradeNeed.NONE;
    }
  }
}
