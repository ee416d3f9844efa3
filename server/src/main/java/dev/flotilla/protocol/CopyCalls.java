package dev.flotilla.protocol;

import com.google.protobuf.Empty;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Method.Lane;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.copy.CheckpointCall;
import dev.flotilla.wire.copy.CheckpointList;
import dev.flotilla.wire.copy.CopyTemplate;
import dev.flotilla.wire.copy.LeaseSnapshot;
import dev.flotilla.wire.copy.Pages;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.TakeSnapshot;
import dev.flotilla.wire.copy.UploadPart;
import dev.flotilla.wire.pages.Checkpoint;
import java.time.Duration;

/** What a data shard's leader serves for branches, exports and imports. */
public final class CopyCalls {
  /** The most pages in one read or one part of an upload. */
  public static final int MAX_PAGES = 128;

  public static final Duration LEASE_TIME = Duration.ofMinutes(1);

  /** A restore that takes longer is given up. */
  public static final Duration RESTORE_TIME = Duration.ofMinutes(30);

  /**
   * The snapshot holds every acknowledged write. {@code BAD_REQUEST} for a time whose history is
   * not kept.
   */
  public static final Method<TakeSnapshot, Snapshot> SNAPSHOT =
      new Method<>(350, "copy.snapshot", Lane.REQUEST, TakeSnapshot.parser(), Snapshot.parser());

  /**
   * The call can be resent freely, to a later leader too. {@code CONFLICT} if the snapshot has
   * expired.
   */
  public static final Method<ReadPages, Pages> READ =
      new Method<>(351, "copy.read", Lane.BULK, ReadPages.parser(), Pages.parser());

  /**
   * Fills an empty database, whose queries are refused meanwhile. Nothing shows until the last
   * part. {@code CONFLICT} if the database is not empty; {@code UNAVAILABLE} if the attempt has
   * been lost, and must start again.
   */
  public static final Method<UploadPart, Empty> UPLOAD =
      new Method<>(352, "copy.upload", Lane.BULK, UploadPart.parser(), Empty.parser());

  /**
   * Answers once the shard has its own copy of a snapshot, which it fetches if need be. The seed
   * can be used for a minute.
   */
  public static final Method<CopyTemplate, Seed> TEMPLATE =
      new Method<>(353, "copy.template", Lane.REQUEST, CopyTemplate.parser(), Seed.parser());

  /**
   * Gives a database a snapshot's content, in one commit. Its open transactions are rolled back.
   */
  public static final Method<RestoreDatabase, Empty> RESTORE =
      new Method<>(354, "copy.restore", Lane.REQUEST, RestoreDatabase.parser(), Empty.parser());

  /**
   * Keeps a snapshot for {@link #LEASE_TIME}, through a change of leader or a move too, or says
   * that it is needed no longer. {@code CONFLICT} if it has expired.
   */
  public static final Method<LeaseSnapshot, Empty> LEASE =
      new Method<>(355, "copy.lease", Lane.REQUEST, LeaseSnapshot.parser(), Empty.parser());

  /** Names the latest commit. A repeat with the same id changes nothing. It needs level 6. */
  public static final Method<CheckpointCall, Checkpoint> ADD_CHECKPOINT =
      new Method<>(
          356, "copy.add_checkpoint", Lane.REQUEST, CheckpointCall.parser(), Checkpoint.parser());

  /** Answers once the database has no checkpoint with this id. It needs level 6. */
  public static final Method<CheckpointCall, Empty> REMOVE_CHECKPOINT =
      new Method<>(
          357, "copy.remove_checkpoint", Lane.REQUEST, CheckpointCall.parser(), Empty.parser());

  /** The call needs level 6. */
  public static final Method<CheckpointCall, CheckpointList> CHECKPOINTS =
      new Method<>(
          358, "copy.checkpoints", Lane.REQUEST, CheckpointCall.parser(), CheckpointList.parser());

  private CopyCalls() {}
}
