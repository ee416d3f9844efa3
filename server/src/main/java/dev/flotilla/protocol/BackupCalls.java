package dev.flotilla.protocol;

import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.backup.EndsQuery;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.LastStamps;
import dev.flotilla.wire.backup.LoadBackup;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.backup.LogEnds;
import dev.flotilla.wire.backup.ShardFeed;

/** The calls that restore a shard whose every copy is lost. */
public final class BackupCalls {
  /**
   * A member with no copy starts to load the shard's backup, unless it has, and says how far it is.
   * A load that has failed says why once, and the next call starts it again.
   */
  public static final Method<LoadBackup, Loading> LOAD =
      new Method<>(750, "backup.load", Lane.REQUEST, LoadBackup.parser(), Loading.parser());

  /** The active sequencer says what a loaded or overridden shard has missed. */
  public static final Method<FeedQuery, ShardFeed> FEED =
      new Method<>(751, "backup.feed", Lane.BULK, FeedQuery.parser(), ShardFeed.parser());

  /** What stands for the catalog among the numbers of shards. */
  public static final int CATALOG_LOG = 0;

  /** A host or a control node reads from the store how far some logs are backed up. */
  public static final Method<EndsQuery, LogEnds> ENDS =
      new Method<>(752, "backup.ends", Lane.REQUEST, EndsQuery.parser(), LogEnds.parser());

  /** A host reads the last entry that the backup has of each of some shards. */
  public static final Method<EndsQuery, LastStamps> LAST =
      new Method<>(759, "backup.last", Lane.REQUEST, EndsQuery.parser(), LastStamps.parser());

  private BackupCalls() {}
}
