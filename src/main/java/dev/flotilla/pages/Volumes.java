package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNull;

import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.ClockJump;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Garbage;
import dev.flotilla.wire.pages.PageChange;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.StagedPart;
import dev.flotilla.wire.pages.Volume;
import java.util.Optional;

/**
 * The changes that a shard's log makes to its databases' pages. Each is the same on every replica,
 * and takes time in proportion to its own size, never the database's. The caller stores the {@link
 * Volume} that comes back, in the same batch.
 */
public final class Volumes {
  /** Leaders' clocks may differ by this much before it counts as a jump. */
  private static final long SKEW_MILLIS = 1_000;

  private static final byte[] NOTHING = {};

  private final View store;
  private final PageKeys keys;

  public Volumes(View store, int shard) {
    this.store = store;
    this.keys = new PageKeys(shard);
  }

  public static Volume empty(long timeMillis) {
    return startingAt(Revision.newBuilder().setTimeMillis(timeMillis).build()).build();
  }

  /** False if this key and value of a data shard are a page record that has been altered. */
  public static boolean isSound(byte[] key, byte[] value) {
    return !PageKeys.isRecord(key) || PageCodec.isIntact(value);
  }

  public PageReader reader(long layer, Volume volume) {
    return new PageReader(store, keys, layer, ancestry(layer, volume));
  }

  /** The last revision made at or before a time, unless that history has expired. */
  public Optional<Revision> revisionAt(long layer, Volume volume, long timeMillis) {
    Revision floor = volume.getFloor();
    if (timeMillis < floor.getTimeMillis()) {
      return Optional.empty();
    }
    byte[] from = keys.history(layer, timeMillis);
    try (View.Scan scan = store.scan(STATE, from, keys.history(layer, floor))) {
      return Optional.of(scan.next() ? Records.parse(Revision.parser(), scan.value()) : floor);
    }
  }

  /**
   * Whether a jump of the clock leaves it open which commits came before a time. If the clock has
   * gone back to some moment, no commit from the last before that moment has a time to rely on.
   */
  public boolean isInDoubt(long layer, Volume volume, long timeMillis, long nowMillis) {
    ClockJump jump = withJump(volume, nowMillis, volume.getHead()).getClockJump();
    return timeMillis < jump.getUntilMillis()
        && timeMillis
            >= revisionAt(layer, volume, jump.getFromMillis())
                .orElse(volume.getFloor())
                .getTimeMillis();
  }

  /** Gives a commit its time, which is never before the head's. */
  public static Commit.Builder stamp(Commit.Builder commit, Revision head, long nowMillis) {
    commit.getRevisionBuilder().setTimeMillis(Math.max(nowMillis, head.getTimeMillis()));
    return commit.setClockMillis(isBehind(nowMillis, head) ? nowMillis : 0);
  }

  public boolean hasPages(long layer) {
    try (View.Scan scan = store.scanPrefix(STATE, keys.written(layer))) {
      return scan.next();
    }
  }

  /** Whether a revision of the volume can still be read and branched. */
  public static boolean keeps(Volume volume, Revision revision) {
    return volume.getFloor().getVersion() <= revision.getVersion()
        && revision.getVersion() <= volume.getHead().getVersion();
  }

  /** Starts {@code layer} from a revision of its source. */
  public Volume branch(
      long layer, long source, Volume of, Revision at, long nowMillis, Batch batch) {
    Ancestry ancestry =
        Ancestry.newBuilder()
            .addLayers(source)
            .addVersions(at.getVersion())
            .mergeFrom(ancestry(source, of))
            .build();
    batch.put(STATE, keys.ancestry(layer), ancestry.toByteArray());
    batch.put(STATE, keys.fork(source, layer), at.toByteArray());
    return startingAt(at.toBuilder().setTimeMillis(nowMillis).build()).setIsBranch(true).build();
  }

  /** Whether the commit is the next thing that the volume can take. */
  public static boolean continues(Volume volume, Commit commit) {
    return commit.getRevision().getVersion() == volume.getHead().getVersion() + 1
        && (commit.getPart() == 0 || commit.getPart() == volume.getStagedParts());
  }

  /**
   * Stores a part of a commit. Its records go straight to their final keys, where no reader looks
   * until the head moves, so the last part costs no more than the others.
   */
  public Volume commit(Volume volume, Commit commit, Batch batch) {
    long layer = commit.getLayer();
    Revision revision = commit.getRevision();
    if (commit.getPart() == 0) {
      discardStaged(volume, commit, batch);
    }
    for (PageChange change : commit.getPagesList()) {
      byte[] key = keys.record(commit.getFamily(), change.getPage(), layer, revision.getVersion());
      batch.put(STATE, key, change.getRecord().toByteArray());
      if (change.getFirst()) {
        batch.put(STATE, keys.written(layer, change.getPage()), NOTHING);
      }
    }
    if (commit.getMore()) {
      StagedPart.Builder part = StagedPart.newBuilder();
      commit.getPagesList().forEach(change -> part.addPages(change.getPage()));
      batch.put(STATE, keys.staged(layer, commit.getPart()), part.build().toByteArray());
      return volume.toBuilder().setStagedParts(commit.getPart() + 1).build();
    }
    forgetStaged(layer, commit.getPart(), batch);
    batch.put(STATE, keys.history(layer, revision), revision.toByteArray());
    Volume after =
        commit.getClockMillis() == 0 ? volume : withJump(volume, commit.getClockMillis(), revision);
    return after.toBuilder().setHead(revision).clearStagedParts().build();
  }

  /** Gives up the history before {@code floor}. */
  public Volume expire(long index, long layer, Volume volume, Revision floor, Batch batch) {
    if (floor.getVersion() <= volume.getFloor().getVersion()) {
      return volume;
    }
    visitLater(index, layer, batch);
    return volume.toBuilder().setFloor(floor).build();
  }

  /** Gives up a deleted database's pages, but for those that its branches see. */
  public void drop(long index, long layer, Volume volume, Batch batch) {
    forgetStaged(layer, volume.getStagedParts(), batch);
    visitLater(index, layer, batch);
    Ancestry ancestry = ancestry(layer, volume);
    int root = ancestry.getLayersCount() - 1;
    if (root > 1) {
      // Only its source and its family matter now, and a long line of savepoints would otherwise
      // take space that grows with the square of its length.
      Ancestry.Builder ends = Ancestry.newBuilder();
      for (int end : new int[] {0, root}) {
        ends.addLayers(ancestry.getLayers(end)).addVersions(ancestry.getVersions(end));
      }
      batch.put(STATE, keys.ancestry(layer), ends.build().toByteArray());
    }
  }

  /** Removes what a {@link GarbageFinder} found. */
  public void remove(long index, Garbage garbage, Batch batch) {
    garbage.getKeysList().forEach(key -> batch.delete(STATE, key.toByteArray()));
    garbage.getRevisitList().forEach(layer -> visitLater(index, layer, batch));
  }

  /** Removes the parts of a commit whose leader was lost, before another takes its version. */
  private void discardStaged(Volume volume, Commit next, Batch batch) {
    long layer = next.getLayer();
    long version = next.getRevision().getVersion();
    for (int part = 0; part < volume.getStagedParts(); part++) {
      StagedPart staged = Records.get(store, STATE, keys.staged(layer, part), StagedPart.parser());
      for (int page : requireNonNull(staged).getPagesList()) {
        batch.delete(STATE, keys.record(next.getFamily(), page, layer, version));
      }
    }
    forgetStaged(layer, volume.getStagedParts(), batch);
  }

  private void forgetStaged(long layer, int parts, Batch batch) {
    for (int part = 0; part < parts; part++) {
      batch.delete(STATE, keys.staged(layer, part));
    }
  }

  private void visitLater(long index, long layer, Batch batch) {
    batch.put(STATE, keys.visit(index, layer), NOTHING);
  }

  private Ancestry ancestry(long layer, Volume volume) {
    return volume.getIsBranch()
        ? requireNonNull(Records.get(store, STATE, keys.ancestry(layer), Ancestry.parser()))
        : Ancestry.getDefaultInstance();
  }

  /** Jumps that are both within the history count as one. */
  private static Volume withJump(Volume volume, long clockMillis, Revision revision) {
    if (!isBehind(clockMillis, revision)) {
      return volume;
    }
    ClockJump earlier = volume.getClockJump();
    boolean joins = earlier.getUntilMillis() > volume.getFloor().getTimeMillis();
    return volume.toBuilder()
        .setClockJump(
            ClockJump.newBuilder()
                .setFromMillis(joins ? Math.min(earlier.getFromMillis(), clockMillis) : clockMillis)
                .setUntilMillis(revision.getTimeMillis()))
        .build();
  }

  private static boolean isBehind(long clockMillis, Revision revision) {
    return clockMillis < revision.getTimeMillis() - SKEW_MILLIS;
  }

  private static Volume.Builder startingAt(Revision revision) {
    return Volume.newBuilder().setHead(revision).setFloor(revision);
  }
}
