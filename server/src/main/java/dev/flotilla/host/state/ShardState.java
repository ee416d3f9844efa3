package dev.flotilla.host.state;

import static java.util.stream.Collectors.joining;

import dev.flotilla.catalog.Changes;
import dev.flotilla.job.PinnedOutcomes;
import dev.flotilla.limits.Served;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.DeleteCeiling;
import dev.flotilla.pages.History;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.VolumeCheckpoints;
import dev.flotilla.pages.VolumeState;
import dev.flotilla.pages.Volumes;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.View;
import dev.flotilla.usage.Usages;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.catalog.Seed;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.host.LateAnswer;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.host.Recount;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.host.Unstage;
import dev.flotilla.wire.job.RenewMigration;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.pages.Volume;
import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.Total;
import dev.flotilla.wire.usage.Uncounted;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a data shard replicates, and how each log entry changes it. Nothing here depends on which
 * replica runs it, so replicas hold the same bytes after a {@link #checkpoint} at the same entry.
 *
 * <p>A commit puts only its pages. Heads, counts and sums change in memory until the checkpoint.
 */
public final class ShardState {
  /** Hears of changes as they are applied, before they reach the store. Only a leader needs to. */
  public interface LeaderListener {
    default void onTotal(AccountTotals.Running total) {}

    default void onLateAnswer(LateAnswer late) {}

    default void onChanged(Database database) {}

    default void onDeleted(ObjectRecord last) {}

    /** What was served of a database has been logged after its record went. */
    default void onLateReads(long sequence, Served served) {}

    /** A move is about to take a step, such as freezing the database here. */
    default void onDeparting(long sequence) {}

    default void onArrivalStarted(ObjectRecord expected) {}

    default void onArrivalEnded(long sequence) {}

    /** A commit did not follow on from its database's head, and was left out. */
    default void onRejected(CommitEntry commit) {}

    default void onGarbage() {}
  }

  /** Also hears of what every replica must note. */
  public interface Listener extends LeaderListener {
    default void onCommit(long account, CommitEntry commit) {}

    /** The receipts have aged by one period. */
    default void onOlder() {}

    default void onDateAnchor() {}

    default void onSilent(OutpostRecord outpost) {}
  }

  /** About a fifth of a millisecond. */
  private static final int STORED_AT_A_TIME = 64;

  private static final int LOST_SEED_LEVEL = 5;

  public final ObjectRecords records;
  public final Volumes volumes;
  public final AccountTotals totals;
  final ShardSums sums;
  final HourlyUsage hourlyUsage;
  public final Receipts receipts;
  public final SyncSteps syncSteps;
  public final MoveState moves;
  public final PinnedOutcomes pinnedOutcomes;
  public final ColdKeys coldKeys = new ColdKeys(this);
  private final CheckpointState checkpoints;
  private final Listener listener;

  /** {@code capacity} is how many unchanged records, and totals, to keep in memory. */
  public ShardState(View store, int shard, IntSupplier capacity, Listener listener) {
    this.sums = new ShardSums(store, shard);
    this.records = new ObjectRecords(store, shard, capacity, sums.get());
    this.volumes = new Volumes(store, shard);
    this.totals = new AccountTotals(store, shard, sums.get(), capacity);
    this.hourlyUsage = new HourlyUsage(store, shard, records, sums.get());
    this.receipts = new Receipts(store, shard);
    this.syncSteps = new SyncSteps(store, shard, records);
    this.moves = new MoveState(store, shard, this);
    this.pinnedOutcomes = new PinnedOutcomes(store, shard);
    this.checkpoints = new CheckpointState(this);
    this.listener = listener;
  }

  public SummaryOrBuilder summary() {
    return sums.get();
  }

  public static long storageBytes(Volume volume) {
    return (long) volume.getHead().getPagesInUse() * Page.BYTES
        + VolumeCheckpoints.keptBytes(volume);
  }

  /** The parts that a database has stored of an unfinished commit with this version. */
  public int stagedParts(long sequence, long version) {
    ObjectState object = records.state(sequence);
    return object == null || object.volume == null ? 0 : object.volume.partsStagedAt(version);
  }

  /** Stores what has changed in memory. */
  public void checkpoint(Batch batch) {
    records.store(Integer.MAX_VALUE, batch);
    totals.store(Integer.MAX_VALUE, batch);
    receipts.checkpoint(batch);
    sums.checkpoint(batch);
  }

  /** Stores a little of that, and says whether much is left. */
  public boolean checkpointSome(Batch batch) {
    return records.store(STORED_AT_A_TIME, batch) || totals.store(STORED_AT_A_TIME, batch);
  }

  /** Applies the next entry of the shard's feed. */
  public void follow(long index, Entry entry, Batch batch) {
    if (Changes.mentionsReadRegions(entry)) {
      sums.onReadRegions();
    }
    Route joining = Changes.joining(entry);
    if (joining != null && entry.getSequence() <= summary().getLostThrough()) {
      markLost(
          index,
          Changes.database(entry).toBuilder().setRoute(joining).clearMovingTo().build(),
          entry.hasMoveStarted(),
          batch);
      return;
    }
    if (entry.getRepeat()) {
      // The entries about the database that this shard has missed may have been trimmed.
      Database gone =
          entry.hasObjectRemoved() ? entry.getObjectRemoved() : entry.getDatabaseDeleted();
      endArrival(gone.getRoute(), batch);
      if (entry.hasObjectRemoved()) {
        records.noteVacated(gone.getRoute().getSequence(), batch);
      }
    }
    switch (entry.getChangeCase()) {
      case DATABASE_CREATED -> create(index, entry.getDatabaseCreated(), batch);
      case DATABASE_DELETED -> delete(index, entry.getDatabaseDeleted(), batch);
      case DATABASE_CHANGED -> {
        change(entry.getDatabaseChanged(), batch);
        endArrival(entry.getDatabaseChanged().getRoute(), batch);
      }
      case MOVE_STARTED -> listener.onArrivalStarted(moves.expect(entry.getMoveStarted(), batch));
      case MOVE_ENDED -> {
        moves.vacate(index, entry.getMoveEnded(), batch);
        endArrival(entry.getMoveEnded().getVacated(), batch);
      }
      case OBJECT_RESTORED ->
          markLost(index, entry.getObjectRestored(), entry.getCameByMove(), batch);
      // A repeat may stand for a move. If no later stay is heard of, the edge asks the catalog.
      case OBJECT_REMOVED -> remove(index, entry.getObjectRemoved(), entry.getRepeat(), batch);
      default -> {}
    }
  }

  private void endArrival(Route route, Batch batch) {
    moves.close(route.getSequence(), batch);
    listener.onArrivalEnded(route.getSequence());
  }

  public void create(long index, Database database, Batch batch) {
    if (database.hasSeed() && hasLost(database.getSeed())) {
      markLost(index, database, /* cameByMove= */ false, batch);
      return;
    }
    ObjectRecord.Builder record = ObjectRecord.newBuilder().setDatabase(database);
    if (database.hasSeed()) {
      branch(record, batch);
    } else {
      record.setVolume(Volumes.empty(database.getCreatedAtMillis()));
    }
    if (!record.hasVolume()) {
      sums.addUnborn(database);
    }
    hourlyUsage.begin(record);
    add(index, record.build(), batch);
  }

  /**
   * Notes a live database that has no record here. What it held is not known, so it answers only
   * that it is lost, until it is deleted. Any pages of it stay until then.
   */
  private void markLost(long index, Database database, boolean cameByMove, Batch batch) {
    if (records.state(database.getRoute().getSequence()) == null) {
      sums.addLost(1);
      ObjectRecord.Builder lost = ObjectRecord.newBuilder().setDatabase(database).setLost(true);
      if (cameByMove) {
        // Its usage is then joined with that of its earlier stays.
        lost.setInherited(Usages.NONE);
      }
      add(index, lost.build(), batch);
    }
  }

  public void change(Database database, Batch batch) {
    records
        .get(database.getRoute().getSequence())
        .ifPresent(
            record -> records.update(record.toBuilder().setDatabase(database).build(), batch));
    listener.onChanged(database);
  }

  public void delete(long index, Database database, Batch batch) {
    remove(index, database, /* hasMoved= */ false, batch);
  }

  void remove(long index, Database database, boolean hasMoved, Batch batch) {
    ObjectRecord record = marked(database.getRoute().getSequence(), batch);
    if (record == null) {
      return;
    }
    hourlyUsage.end(index, record, hasMoved, batch);
    if (record.getLost()) {
      sums.addLost(-1);
    } else if (!record.hasVolume()) {
      sums.removeUnborn(database.getRoute());
    }
    drop(index, record, batch);
    sums.list(database, -1);
    if (!record.hasArrival() && !ObjectRecords.isFrozen(record)) {
      Volume volume = record.getVolume();
      charge(index, database, -1, -storageBytes(volume), -History.bytes(volume));
    }
    listener.onDeleted(record);
  }

  public void commit(long index, CommitEntry commit, Batch batch) {
    ObjectState object = records.state(commit.layer());
    VolumeState volume = object == null || object.isFrozen() ? null : object.volume;
    if (object == null || volume == null || !volume.isContinuedBy(commit)) {
      listener.onRejected(commit);
      return;
    }
    hourlyUsage.sample(object, batch);
    long storageBefore = volume.storageBytes();
    long historyBefore = volume.historyBytes();
    if (!commit.hasMore() && summary().getFormat() >= DeleteCeiling.LEVEL) {
      volume.updateDeleteCeiling(commit);
    }
    volumes.commit(volume, commit, batch);
    records.markChanged(object);
    if (!commit.hasMore() && !ObjectRecords.isTemplate(object.sequence)) {
      int writes = commit.isTenants() ? 1 : 0;
      object.writes += writes;
      object.rowsWritten += commit.rowsWritten();
      AccountTotals.Running total = totals.change(index, object.account, object.ledgerShard);
      total.writes += writes;
      total.rowsWritten += commit.rowsWritten();
      grow(total, volume.storageBytes() - storageBefore, volume.historyBytes() - historyBefore);
    }
    receipts.noteAttempt(commit.receipt());
    if (commit.isKeyed()) {
      receipts.keep(object.account, commit, batch);
    } else if (commit.isMigration()) {
      object.addMark(commit.jobs().getFirst(), commit.incarnation(), summary().getFormat());
    } else if (commit.isRestore()) {
      records.update(
          MigrationHistory.replace(object.toRecord(), commit.jobs(), summary().getFormat()), batch);
    }
    listener.onCommit(object.account, commit);
  }

  public void apply(long index, DataCommand command, Batch batch) {
    switch (command.getKindCase()) {
      case COMMIT -> commit(index, convert(command), batch);
      case FENCE -> receipts.fence(command.getFence(), batch);
      case LATE_ANSWER -> {
        receipts.keep(command.getLateAnswer(), batch);
        listener.onLateAnswer(command.getLateAnswer());
      }
      case OLDER -> {
        receipts.growOlder(batch);
        listener.onOlder();
      }
      case ROWS_READ -> addRowsRead(index, command.getRowsRead(), batch);
      case LAST_READS -> hourlyUsage.addLastReads(command.getLastReads(), batch);
      case FORGET_ACCOUNT -> {
        hourlyUsage.forget(command.getForgetAccount(), batch);
        totals.forget(command.getForgetAccount(), batch);
      }
      case FOLD -> hourlyUsage.fold(command.getFold(), batch);
      case FORMAT -> sums.advanceFormat(command.getFormat());
      case HOUR -> sums.advanceHour(command.getHour());
      case SLOW_SPELL -> sums.addSlowSpell(command.getSlowSpell());
      case DATE_ANCHOR -> {
        sums.addDateAnchor(command.getDateAnchor());
        listener.onDateAnchor();
      }
      case SET_CLOCK_DOUBTS -> sums.setClockDoubts(command.getSetClockDoubts().getDoubtsList());
      case EXPIRY -> expire(index, command.getExpiry(), batch);
      case GARBAGE -> volumes.remove(index, command.getGarbage(), batch);
      case ADD_TEMPLATE -> addTemplate(command.getAddTemplate(), command.getJobsList(), batch);
      case DROP_TEMPLATE ->
          records.get(command.getDropTemplate()).ifPresent(copy -> drop(index, copy, batch));
      case DEPART -> {
        moves.depart(index, command.getDepart(), batch);
        listener.onDeparting(command.getDepart().getSource().getSequence());
      }
      case UNDO_DEPARTURE -> moves.undoDeparture(index, command.getUndoDeparture(), batch);
      case EXPECT -> moves.expect(command.getExpect(), batch);
      case UNPACK -> moves.unpack(index, command.getUnpack(), batch);
      case LOST_THROUGH -> startAnew(index, command.getLostThrough());
      case ERA -> sums.beginEra(command.getEra());
      case RECOUNT -> recount(index, command.getRecount(), batch);
      case UNCOUNTED -> count(index, command.getUncounted(), batch);
      case KEEP_OUTCOMES -> pinnedOutcomes.keep(command.getKeepOutcomes(), batch);
      case DROP_OUTCOMES -> pinnedOutcomes.drop(command.getDropOutcomes(), batch);
      case RENEW_MIGRATION -> renewMigration(command.getRenewMigration(), batch);
      case LEASED -> setLeased(command.getLeased(), true, batch);
      case UNLEASED -> setLeased(command.getUnleased(), false, batch);
      case UNSTAGE -> unstage(command.getUnstage(), batch);
      case ADD_CHECKPOINT -> checkpoints.add(index, command.getAddCheckpoint(), batch);
      case REMOVE_CHECKPOINT -> {
        checkpoints.remove(index, command.getRemoveCheckpoint(), batch);
        listener.onGarbage();
      }
      case MEASURE_CHECKPOINT -> checkpoints.measure(index, command.getMeasureCheckpoint(), batch);
      case ADD_SYNC_STEP -> syncSteps.add(command.getAddSyncStep(), batch);
      case ADD_OUTPOST -> sums.addOutpost(command.getAddOutpost());
      case SILENT_OUTPOST -> listener.onSilent(command.getSilentOutpost());
      case REMOVE_OUTPOST -> sums.removeOutpost(command.getRemoveOutpost());
      case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer release");
    }
  }

  private void renewMigration(RenewMigration renewal, Batch batch) {
    records
        .get(renewal.getSequence())
        .filter(record -> !ObjectRecords.isFrozen(record))
        .ifPresent(record ->
            records.update(
                MigrationHistory.renew(record, renewal.getJob(), renewal.getIncarnation()), batch));
  }

  /**
   * The ledger may have seen later totals than a backup has, so each gets a version above those.
   */
  private void startAnew(long index, long lostThrough) {
    sums.setLostThrough(lostThrough);
    List<Total> all = new ArrayList<>();
    totals.forEach(all::add);
    all.forEach(it -> listener.onTotal(totals.change(index, it.getAccount(), it.getLedgerShard())));
  }

  /** Each account gets a total, if only of zeros, to replace the one that the ledger has. */
  private void recount(long index, Recount recount, Batch batch) {
    for (Total counted : recount.getTotalsList()) {
      AccountTotals.Running total =
          totals.change(index, counted.getAccount(), recount.getLedgerShard());
      hourlyUsage.addLost(counted.getAccount(), total.takeOver(counted.getUsage()), batch);
    }
    if (recount.getEra() != 0) {
      sums.setRecounted(recount.getLedgerShard(), recount.getEra());
    }
  }

  private void count(long index, Uncounted uncounted, Batch batch) {
    Usage counts = hourlyUsage.disinherit(uncounted, batch);
    if (!counts.equals(Usages.NONE)) {
      AccountTotals.Running total =
          totals.change(index, uncounted.getAccount(), uncounted.getLedgerShard());
      total.addCounts(counts);
      listener.onTotal(total);
    }
  }

  private static CommitEntry convert(DataCommand format1) {
    CommitEntry commit = CommitWriter.convert(format1.getCommit());
    return format1.hasReceipt()
        ? new CommitEntry(Receipts.attach(format1.getReceipt(), commit))
        : commit;
  }

  /** A record whose usage the caller may change. */
  @Nullable ObjectRecord marked(long sequence, Batch batch) {
    ObjectState object = records.state(sequence);
    if (object == null) {
      return null;
    }
    hourlyUsage.sample(object, batch);
    return object.toRecord();
  }

  private void add(long index, ObjectRecord record, Batch batch) {
    records.add(record, batch);
    sums.list(record.getDatabase(), 1);
    charge(index, record.getDatabase(), 1, storageBytes(record.getVolume()), 0);
  }

  /** Gives it no volume if the source has been deleted, or has given up that revision. */
  private void branch(ObjectRecord.Builder record, Batch batch) {
    Database database = record.getDatabase();
    Seed seed = database.getSeed();
    Revision start = seed.getRevision();
    long layer = database.getRoute().getSequence();
    long now = Math.max(database.getCreatedAtMillis(), seed.getHistoryFromMillis());
    ObjectRecord source = records.get(seed.getLayer()).orElse(ObjectRecord.getDefaultInstance());
    if (source.hasVolume() && Volumes.canRead(source.getVolume(), start)) {
      record
          .setVolume(volumes.branch(layer, seed.getLayer(), source.getVolume(), start, now, batch))
          .addAllJobs(
              MigrationHistory.inherited(
                  MigrationHistory.at(source, start), summary().getFormat()));
    }
  }

  /**
   * Whether the shard has lost the commit that a branch starts from. That branch may have been
   * confirmed, so it must not be deleted as unborn. A lost commit's version is given out again.
   */
  private boolean hasLost(Seed seed) {
    if (summary().getFormat() < LOST_SEED_LEVEL || ObjectRecords.isTemplate(seed.getLayer())) {
      return false;
    }
    ObjectRecord source = records.get(seed.getLayer()).orElse(ObjectRecord.getDefaultInstance());
    return source.getLost()
        || (source.hasVolume()
            && seed.getRevision().getVersion() > source.getVolume().getFloor().getVersion()
            && !volumes.history(seed.getLayer(), source.getVolume()).has(seed.getRevision()));
  }

  private void unstage(Unstage unstage, Batch batch) {
    long sequence = unstage.getSequence();
    if (stagedParts(sequence, unstage.getVersion()) > 0) {
      ObjectRecord record = records.get(sequence).orElseThrow();
      Volume after = volumes.unstage(sequence, record.getVolume(), batch);
      records.update(record.toBuilder().setVolume(after).build(), batch);
    }
  }

  private void setLeased(long sequence, boolean leased, Batch batch) {
    records
        .get(sequence)
        .filter(ObjectRecord::hasVolume)
        .map(record ->
            record.toBuilder().setVolume(record.getVolume().toBuilder().setLeased(leased)))
        .ifPresent(record -> records.update(record.build(), batch));
  }

  private void addTemplate(long layer, List<Long> jobs, Batch batch) {
    ObjectRecord.Builder copy = ObjectRecord.newBuilder().setVolume(Volumes.empty(0));
    copy.getDatabaseBuilder().getRouteBuilder().setSequence(layer);
    records.update(
        copy.addAllJobs(MigrationHistory.inherited(jobs, summary().getFormat())).build(), batch);
  }

  private void drop(long index, ObjectRecord record, Batch batch) {
    records.remove(record, batch);
    syncSteps.drop(record, batch);
    volumes.drop(index, ObjectRecords.sequenceOf(record), record.getVolume(), batch);
    listener.onGarbage();
  }

  private void addRowsRead(long index, RowsRead read, Batch batch) {
    for (RowsRead.OfAccount account : read.getAccountsList()) {
      AccountTotals.Running total =
          totals.change(index, account.getAccount(), account.getLedgerShard());
      total.served.add(Served.in(account.getServed(), account.getRows()));
      listener.onTotal(total);
    }
    read.getDatabasesMap()
        .forEach((sequence, rows) -> addServed(sequence, Served.in(Usages.NONE, rows), batch));
    for (RowsRead.OfDatabase database : read.getServedList()) {
      addServed(database.getSequence(), Served.in(database.getServed()), batch);
    }
  }

  private void addServed(long sequence, Served served, Batch batch) {
    ObjectState object = records.state(sequence);
    if (object == null) {
      listener.onLateReads(sequence, served);
    } else if (!object.isFrozen()) {
      // A freeze has taken along the counts that were not logged.
      hourlyUsage.sample(object, batch);
      object.served.add(served);
      records.markChanged(object);
    }
  }

  private void expire(long index, Expiry expiry, Batch batch) {
    for (Map.Entry<Long, Revision> floor : expiry.getFloorsMap().entrySet()) {
      ObjectRecord record = marked(floor.getKey(), batch);
      if (record != null && !ObjectRecords.isLeaving(record)) {
        Volume before = record.getVolume();
        Volume after = volumes.expire(index, floor.getKey(), before, floor.getValue(), batch);
        records.update(record.toBuilder().setVolume(after).build(), batch);
        addHistory(index, record.getDatabase(), History.bytes(after) - History.bytes(before));
      }
    }
    listener.onGarbage();
  }

  void addHistory(long index, Database database, long bytes) {
    if (bytes != 0) {
      charge(index, database, 0, 0, bytes);
    }
  }

  /** Counts a database, or some of its bytes, in or out of its account's usage. */
  void charge(long index, Database database, int databases, long storageBytes, long historyBytes) {
    AccountTotals.Running total =
        totals.change(index, database.getAccount(), database.getLedgerShard());
    total.databases += databases;
    grow(total, storageBytes, historyBytes);
  }

  private void grow(AccountTotals.Running total, long storageBytes, long historyBytes) {
    total.storageBytes += storageBytes;
    total.historyBytes += historyBytes;
    sums.addBytes(storageBytes, historyBytes);
    listener.onTotal(total);
  }
}
