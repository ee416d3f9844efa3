package dev.flotilla.pages;

import static dev.flotilla.storage.Space.STATE;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.wire.move.PageRecord;
import dev.flotilla.wire.move.Parcel;
import dev.flotilla.wire.move.Progress;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fills one parcel of a copy of a database with all of its history, for another shard.
 *
 * <p>The copy stands alone: it starts with an image of each page of the floor, whichever ancestor
 * wrote it, and of each other form that the page has in an older checkpoint. The layer's own
 * records above the floor follow as they are, with their versions. The floor must not rise while a
 * copy is made, nor a checkpoint below it go.
 */
public final class LayerCopy {
  /** With its last item, a parcel fits in one log entry. */
  public static final int PARCEL_BYTES = 768 << 10;

  /** What it costs to look at an item, as a number of bytes. It bounds the time for a parcel. */
  private static final int ITEM_COST = 128;

  private static final int NO_PAGE = WrittenPages.NONE;
  private static final byte[] NOTHING = {};

  private final View store;
  private final PageKeys keys;
  private final PageReader reader;
  private final History history;
  private final Revision floor;
  private final List<Revision> bases;
  private final int basePages;
  private final Parcel.Builder parcel;
  private final Progress.Builder at;

  private int room = PARCEL_BYTES;

  /** Packing moves the parcel's {@code next} on, which says where to start. */
  public LayerCopy(View store, int shard, PageReader reader, Volume volume, Parcel.Builder parcel) {
    this.store = store;
    this.keys = new PageKeys(shard);
    this.reader = reader;
    this.history = new History(store, keys, reader.layer(), volume);
    this.floor = volume.getFloor();
    this.bases = VolumeCheckpoints.bases(volume);
    this.basePages = bases.stream().mapToInt(Revision::getPageCount).max().orElseThrow();
    this.parcel = parcel;
    this.at = parcel.getNextBuilder();
  }

  /** About what a commit takes of a parcel. */
  public static int costOf(CommitEntry part) {
    return ITEM_COST * (part.pages() + 1) + part.size();
  }

  /** What an item takes of a parcel. */
  public static int costOf(MessageLite item) {
    return ITEM_COST + item.getSerializedSize();
  }

  /** Stores a parcel's pages and history in a layer that has no ancestors. */
  public static void unpack(int shard, long layer, Parcel parcel, Batch batch) {
    PageKeys keys = new PageKeys(shard);
    int lastPage = NO_PAGE;
    for (PageRecord record : parcel.getRecordsList()) {
      byte[] key = keys.record(layer, record.getPage(), layer, record.getVersion());
      batch.put(STATE, key, record.getRecord().toByteArray());
      if (record.getPage() != lastPage) {
        lastPage = record.getPage();
        batch.put(STATE, keys.written(layer, lastPage), NOTHING);
      }
    }
    for (Revision revision : parcel.getHistoryList()) {
      batch.put(STATE, keys.history(layer, revision), revision.toByteArray());
    }
  }

  /** What the keys that {@link #unpack} stores start with. */
  public static List<byte[]> prefixes(int shard, long layer) {
    PageKeys keys = new PageKeys(shard);
    return List.of(keys.records(layer), keys.written(layer), keys.history(layer));
  }

  public boolean hasRoom() {
    return room > 0;
  }

  /** Counts an item against the parcel's room. */
  public <M extends MessageLite> M weighed(M item) {
    room -= costOf(item);
    return item;
  }

  /**
   * Packs the round's page records. False if the parcel filled up first.
   *
   * @param changed the only pages that the round can have records of, if that is known
   * @throws DamagedPageException rather than pass damage on
   */
  public boolean packPages(@Nullable NavigableSet<Integer> changed) {
    for (int page = pageFrom(at.getPage(), changed);
        page != NO_PAGE;
        page = pageFrom(page + 1, changed)) {
      at.setPage(page);
      if (!hasRoom() || !packRecords(page) || (isInBase(page) && !packImages(page))) {
        return false;
      }
      at.clearKey();
      room -= ITEM_COST;
    }
    at.clearPage();
    return true;
  }

  /** Packs the round's revisions. False if the parcel filled up first. */
  public boolean packHistory() {
    byte[] from =
        at.getKey().isEmpty()
            ? keys.history(reader.layer(), at.getThrough())
            : at.getKey().toByteArray();
    Optional<Revision> next =
        history
            .find(PageKeys.timeOfHistory(from), PageKeys.versionOfHistory(from), it -> !pack(it))
            .filter(this::isInRound);
    next.ifPresentOrElse(
        revision -> at.setKey(ByteString.copyFrom(keys.history(reader.layer(), revision))),
        at::clearKey);
    return next.isEmpty();
  }

  /** False if the revision is not for this parcel. */
  private boolean pack(Revision revision) {
    boolean belongs = hasRoom() && isInRound(revision);
    if (belongs) {
      parcel.addHistory(weighed(revision));
    }
    return belongs;
  }

  private boolean isInRound(Revision revision) {
    return revision.getVersion() > after().getVersion();
  }

  private boolean packRecords(int page) {
    if (resumedVersion() <= after().getVersion()) {
      return true;
    }
    try (View.Scan scan = resume(recordKey(page, at.getThrough()), recordKey(page, after()))) {
      while (scan.next()) {
        if (!hasRoom()) {
          return stopAt(scan);
        }
        byte[] record = scan.value();
        if (!PageCodec.isIntact(record)) {
          throw new DamagedPageException(reader.layer(), page, "has an altered record");
        }
        pack(page, PageKeys.versionOfRecord(scan.key()), record);
      }
    }
    return true;
  }

  /** Bases that share a page get one image of it, at the oldest of their versions. */
  private boolean packImages(int page) {
    long resumed = resumedVersion();
    for (int i = 0; i < bases.size(); i++) {
      Revision base = bases.get(i);
      if (base.getVersion() > resumed || page > base.getPageCount()) {
        continue;
      }
      if (i > 0 && !hasRoom()) {
        at.setKey(ByteString.copyFrom(recordKey(page, base)));
        return false;
      }
      Page image = reader.read(page, base.getVersion());
      while (i + 1 < bases.size() && bases.get(i + 1).getVersion() >= image.version()) {
        i++;
      }
      pack(page, bases.get(i).getVersion(), PageCodec.image(page, image.bytes()));
    }
    return true;
  }

  /** The newest version of the present page that is still to be packed. */
  private long resumedVersion() {
    return at.getKey().isEmpty()
        ? Long.MAX_VALUE
        : PageKeys.versionOfRecord(at.getKey().toByteArray());
  }

  private void pack(int page, long version, byte[] record) {
    parcel.addRecords(
        weighed(
            PageRecord.newBuilder()
                .setPage(page)
                .setVersion(version)
                .setRecord(UnsafeByteOperations.unsafeWrap(record))
                .build()));
  }

  /** The first page, from this number on, that the round may have something of. */
  private int pageFrom(int number, @Nullable NavigableSet<Integer> changed) {
    int first = Math.max(1, number);
    if (isInBase(first)) {
      return first;
    }
    if (changed != null) {
      Integer next = changed.ceiling(first);
      return next == null ? NO_PAGE : next;
    }
    try (WrittenPages pages = new WrittenPages(store, keys, reader.family(), reader.layer())) {
      return pages.from(first);
    }
  }

  private boolean isInBase(int page) {
    return !at.hasAfter() && page <= basePages;
  }

  private Revision after() {
    return at.hasAfter() ? at.getAfter() : floor;
  }

  private byte[] recordKey(int page, Revision revision) {
    return keys.record(reader.family(), page, reader.layer(), revision.getVersion());
  }

  private View.Scan resume(byte[] from, byte[] until) {
    return store.scan(STATE, at.getKey().isEmpty() ? from : at.getKey().toByteArray(), until);
  }

  private boolean stopAt(View.Scan scan) {
    at.setKey(ByteString.copyFrom(scan.key()));
    return false;
  }
}
