package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import dev.flotilla.catalog.Digests;
import dev.flotilla.pages.DateAnchors;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.host.Summary;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.pages.ClockDoubt;
import dev.flotilla.wire.pages.DateAnchor;
import dev.flotilla.wire.pages.SlowSpell;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A data shard's {@link Summary}, under the key {@code shard s}. Entries change it in place. */
final class ShardSums {
  private static final int MAX_SLOW_SPELLS = 8;

  private final byte[] key;
  private final Summary.Builder sums;
  private boolean changed;

  ShardSums(View store, int shard) {
    this.key = Shard.key(shard, 's').bytes();
    Summary stored = Records.get(store, STATE, key, Summary.parser());
    this.sums = stored == null ? Summary.newBuilder() : stored.toBuilder();
  }

  /** A view, which changes with the shard. */
  SummaryOrBuilder get() {
    return sums;
  }

  /** Counts a database in or out of what the catalog expects here. */
  void list(Database database, int databases) {
    sums.setDigest(sums.getDigest() ^ Digests.of(database.getRoute()));
    sums.setDatabases(sums.getDatabases() + databases);
    changed = true;
  }

  void addBytes(long storageBytes, long historyBytes) {
    sums.setBytes(sums.getBytes() + storageBytes);
    sums.setHistoryBytes(sums.getHistoryBytes() + historyBytes);
    changed |= storageBytes != 0 || historyBytes != 0;
  }

  void addLost(int databases) {
    sums.setLost(sums.getLost() + databases);
    changed = true;
  }

  /** The hour never goes back. */
  void advanceHour(int hour) {
    sums.setHour(Math.max(hour, sums.getHour()));
    changed = true;
  }

  void advanceFormat(int format) {
    sums.setFormat(Math.max(format, sums.getFormat()));
    changed = true;
  }

  void addDateAnchor(DateAnchor anchor) {
    DateAnchors all =
        DateAnchors.at(anchor.getSteadyMillis(), sums.getDateAnchorsList()).followedBy(anchor);
    sums.clearDateAnchors().addAllDateAnchors(all.anchors());
    changed = true;
  }

  void setClockDoubts(List<ClockDoubt> doubts) {
    sums.clearClockDoubts().addAllClockDoubts(doubts);
    changed = true;
  }

  /** Stores exactly what format 3 did, since another replica may have applied the entry then. */
  void addSlowSpell(SlowSpell spell) {
    List<SlowSpell> all = new ArrayList<>(sums.getSlowSpellsList());
    if (!all.contains(spell)) {
      all.add(spell);
    }
    all.sort(Comparator.comparingLong(SlowSpell::getUntilMillis));
    if (all.size() > MAX_SLOW_SPELLS) {
      long lag = Math.max(all.removeFirst().getLagMillis(), all.getFirst().getLagMillis());
      all.set(0, all.getFirst().toBuilder().setLagMillis(lag).build());
    }
    sums.clearSlowSpells().addAllSlowSpells(all);
    changed = true;
  }

  void setLostThrough(long sequence) {
    sums.setLostThrough(sequence);
    changed = true;
  }

  void beginEra(long era) {
    sums.setEra(era).clearRecounted();
    changed = true;
  }

  void setRecounted(int ledgerShard, long era) {
    sums.putRecounted(ledgerShard, era);
    changed = true;
  }

  void addUnborn(Database database) {
    sums.addUnborn(database);
    changed = true;
  }

  void removeUnborn(Route route) {
    List<Database> others =
        sums.getUnbornList().stream().filter(it -> !it.getRoute().equals(route)).toList();
    sums.clearUnborn().addAllUnborn(others);
    changed = true;
  }

  void onReadRegions() {
    sums.setHasHadReadRegions(true);
    changed = true;
  }

  void addOutpost(OutpostRecord outpost) {
    sums.addOutposts(outpost);
    changed = true;
  }

  void removeOutpost(OutpostRecord outpost) {
    List<OutpostRecord> others =
        sums.getOutpostsList().stream().filter(it -> !it.equals(outpost)).toList();
    sums.clearOutposts().addAllOutposts(others);
    changed = true;
  }

  void checkpoint(Batch batch) {
    if (changed) {
      changed = false;
      batch.put(STATE, key, sums.build().toByteArray());
    }
  }
}
