package dev.flotilla.pages;

import static com.google.common.base.Preconditions.checkState;
import static dev.flotilla.storage.Space.STATE;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.pages.Ancestry;
import dev.flotilla.wire.pages.Checkpoint;
import dev.flotilla.wire.pages.Garbage;
import dev.flotilla.wire.pages.KeyRange;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.StagedPart;
import dev.flotilla.wire.pages.Volume;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a shard's log makes to its databases' pages. Each is the same on every replica,
 * and takes time in proportion to its own size, never the database's. The caller stores the {@link
 * Volume} that comes back, or the {@link VolumeState} that has changed.
 */
public final class Volumes {
  /** The most parts of an unfinished commit that one entry should remove. */
  public static final int PARTS_REMOVED_AT_ONCE = 32;

  /** What a record or a revision takes beyond its bytes, as history counts it. */
  private static final int KEY_BYTES = 32;

  /** A restore compares all of a database this small in a few milliseconds. */
  private static final int MAX_UNLISTED_DATABASE_PAGES = 256;

  /** Listing the pages of a longer commit would make its last part slow to apply. */
  private static final int MAX_LISTED_PARTS = 32;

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

  /** Whether all of a shard's keys from one to another are page records. */
  public static boolean arePages(byte[] first, byte[] last) {
    return PageKeys.isRecord(first) && PageKeys.isRecord(last);
  }

  /** Whether all of a shard's keys from one to another are page records of other families. */
  public static boolean areOthersPages(byte[] first, byte[] last, long family) {
    return arePages(first, last)
        && (Long.compareUnsigned(family, PageKeys.familyOfRecord(first)) < 0
            || Long.compareUnsigned(family, PageKeys.familyOfRecord(last)) > 0);
  }

  public PageReader reader(long layer, Volume volume) {
    return new PageReader(store, keys, layer, ancestry(layer, volume));
  }

  /** What {@link #reader} reads if the layer is a branch. */
  public byte[] ancestryKey(long layer) {
    return keys.ancestry(layer);
  }

  public History history(long layer, Volume volume) {
    return new History(store, keys, layer, volume);
  }

  /** A version of a layer, and then each of its ancestors with the last version that it sees. */
  public Divergence.Line line(long layer, Volume volume, long version) {
    Ancestry ancestry = ancestry(layer, volume);
    SequencedMap<Long, Long> versions = new LinkedHashMap<>(Map.of(layer, version));
    for (int i = 0; i < ancestry.getLayersCount(); i++) {
      versions.put(ancestry.getLayers(i), ancestry.getVersions(i));
    }
    return new Divergence.Line(versions);
  }

  /** {@code liveVolumes} gives a layer's volume unless its database has been deleted. */
  public Divergence divergence(
      Divergence.Line one, Divergence.Line other, LongFunction<Optional<Volume>> liveVolumes) {
    return new Divergence(store, keys, one, other, liveVolumes);
  }

  /** Whether a revision of the volume can still be read and branched. */
  public static boolean keeps(Volume volume, Revision revision) {
    return volume.getFloor().getVersion() <= revision.getVersion()
        && revision.getVersion() <= volume.getHead().getVersion();
  }

  /**
   * Like {@link #keeps}, or else whether a checkpoint keeps it. The revisions after such a one may
   * be gone.
   */
  public static boolean canRead(Volume volume, Revision revision) {
    return keeps(volume, revision) || VolumeCheckpoints.keeping(volume, revision).isPresent();
  }

  /** Starts {@code layer} from a revision of its source. */
  public Volume branch(
      long layer, long source, Volume of, Revision at, long nowMillis, Batch batch) {
    checkState(canRead(of, at), "a branch starts outside its source's history");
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

  /**
   * Stores a part of a commit. Its records go straight to their final keys, where no reader looks
   * until the head moves, so the last part costs no more than the others.
   *
   * <p>A commit of format 1 is stored as format 1 did, because another replica may have applied it
   * before the upgrade, and both must hold the same bytes.
   */
  public void commit(VolumeState volume, CommitEntry commit, Batch batch) {
    checkState(volume.isContinuedBy(commit), "a commit does not follow the head");
    if (commit.part() == 0) {
      discardStaged(
          commit.layer(), commit.family(), commit.version(), 0, volume.stagedParts(), batch);
    }
    long layer = commit.layer();
    boolean format1 = commit.isOfFormat1();
    boolean indexed = format1 || layer != commit.family();
    // A template's layer is negative, and may have been here before. A later part may repeat a
    // page.
    boolean hasNewKeys = layer > 0 && commit.part() == 0;
    long historyBytes = 0;
    for (int at = CommitEntry.HEADER_BYTES; at < commit.size(); at = commit.after(at)) {
      int page = commit.pageAt(at);
      byte[] record = commit.recordAt(at);
      byte[] key = keys.record(commit.family(), page, layer, commit.version());
      if (hasNewKeys) {
        batch.putNew(STATE, key, record);
      } else {
        batch.put(STATE, key, record);
      }
      if (indexed && commit.isFirstAt(at)) {
        batch.put(STATE, keys.written(layer, page), NOTHING);
      }
      historyBytes += page <= volume.pageCount() ? KEY_BYTES + record.length : 0;
    }
    if (commit.hasMore()) {
      StagedPart.Builder part = StagedPart.newBuilder();
      commit.forEachPage(part::addPages);
      batch.put(STATE, keys.staged(layer, commit.part()), part.build().toByteArray());
      volume.stage(commit, format1 ? 0 : historyBytes);
      return;
    }
    forgetStaged(layer, commit.part(), batch);
    volume.stage(commit, format1 ? 0 : historyBytes + volume.bytesGivenUpBy(commit) + KEY_BYTES);
    volume.advance(commit, listedPages(commit));
    if (format1 || volume.hasManyRecent()) {
      byte[] recent = volume.takeRecent();
      Revision oldest = PackedRevisions.oldest(recent);
      batch.put(STATE, keys.history(layer, oldest), format1 ? oldest.toByteArray() : recent);
    }
  }

  /** Removes the last few parts of an unfinished commit, which can then only begin again. */
  public Volume unstage(long layer, Volume volume, Batch batch) {
    int parts = volume.getStagedParts();
    int left = Math.max(0, parts - PARTS_REMOVED_AT_ONCE);
    long version = volume.getHead().getVersion() + 1;
    discardStaged(layer, reader(layer, volume).family(), version, left, parts, batch);
    return volume.toBuilder().setStagedParts(left).build();
  }

  /** Gives up the history before {@code floor}. */
  public Volume expire(long index, long layer, Volume volume, Revision floor, Batch batch) {
    if (floor.getVersion() <= volume.getFloor().getVersion()) {
      return volume;
    }
    visitLater(index, layer, batch);
    return volume.toBuilder().setFloor(floor).build();
  }

  /** Gives up a checkpoint of the volume, and the pages that only it keeps. */
  public Volume removeCheckpoint(
      long index, long layer, Volume volume, Checkpoint checkpoint, Batch batch) {
    if (VolumeCheckpoints.isBelowFloor(volume, checkpoint)) {
      visitLater(index, layer, batch);
    }
    return volume.toBuilder()
        .removeCheckpoints(volume.getCheckpointsList().indexOf(checkpoint))
        .build();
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
    for (KeyRange range : garbage.getRangesList()) {
      batch.deleteRange(STATE, range.getFrom().toByteArray(), range.getUntil().toByteArray());
    }
    garbage.getRevisitList().forEach(layer -> visitLater(index, layer, batch));
  }

  /** Removes the parts of a commit whose leader was lost, before another takes its version. */
  private void discardStaged(
      long layer, long family, long version, int from, int until, Batch batch) {
    for (int part = from; part < until; part++) {
      for (int page : stagedPages(layer, part)) {
        batch.delete(STATE, keys.record(family, page, layer, version));
      }
      batch.delete(STATE, keys.staged(layer, part));
    }
  }

  /** The pages of all of a commit's parts, for history to list, or null if it is not to. */
  private int @Nullable [] listedPages(CommitEntry last) {
    if (last.isOfFormat1()
        || last.pageCount() <= MAX_UNLISTED_DATABASE_PAGES
        || last.part() > MAX_LISTED_PARTS) {
      return null;
    }
    ImmutableIntArray.Builder pages = ImmutableIntArray.builder(last.pages());
    for (int part = 0; part < last.part(); part++) {
      pages.addAll(stagedPages(last.layer(), part));
    }
    last.forEachPage(pages::add);
    return pages.build().toArray();
  }

  private List<Integer> stagedPages(long layer, int part) {
    StagedPart staged = Records.get(store, STATE, keys.staged(layer, part), StagedPart.parser());
    return requireNonNull(staged).getPagesList();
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

  private static Volume.Builder startingAt(Revision revision) {
    return Volume.newBuilder().setHead(revision).setFloor(revision);
  }
}
