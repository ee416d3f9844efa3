package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.collect.Multimaps;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Records;
import dev.flotilla.storage.View;
import dev.flotilla.wire.host.ObjectRecord;
import dev.flotilla.wire.sync.AddSyncStep;
import dev.flotilla.wire.sync.SyncStep;
import dev.flotilla.wire.sync.SyncStepList;
import dev.flotilla.wire.sync.WalPlace;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * What a database's libSQL replicas have been sent. A replica whose last step has been forgotten
 * gets the whole database again, so the steps can have a fixed amount of room.
 *
 * <pre>
 * y sequence slot   a SyncStepList, for the generations whose upper bits are the slot
 * </pre>
 */
public final class SyncSteps {
  /** A replica's generations follow each other, and so share one of 4,096 slots. */
  private static final int SLOT_SHIFT = 19;

  private static final int STEPS_IN_SLOT = 32;

  /** The steps must fit in a move's last parcel. */
  private static final int MAX_MOVED_STEPS = 4_096;

  private final View store;
  private final int shard;
  private final ObjectRecords records;

  SyncSteps(View store, int shard, ObjectRecords records) {
    this.store = store;
    this.shard = shard;
    this.records = records;
  }

  /** Oldest first. */
  public List<SyncStep> of(long sequence, int generation) {
    return slot(sequence, generation).stream()
        .filter(step -> step.getEnd().getGeneration() == generation)
        .toList();
  }

  /** The last generation with a step, in a range that is smaller than a slot. */
  public OptionalInt lastGeneration(long sequence, int first, int last) {
    return Stream.concat(slot(sequence, first).stream(), slot(sequence, last).stream())
        .mapToInt(step -> step.getEnd().getGeneration())
        .filter(generation -> generation >= first && generation <= last)
        .max();
  }

  /** The steps at whose ends replicas may rest, as many as a move takes along. For any thread. */
  public List<SyncStep> toMove(long sequence) {
    // A replica may not have received its last step.
    List<SyncStep> lastTwo =
        notLeftBy(sequence, steps -> steps.stream().filter(it -> isLeft(it, steps)).toList());
    return lastTwo.size() < MAX_MOVED_STEPS ? lastTwo : notLeftBy(sequence, steps -> steps);
  }

  /** {@code received} picks the steps of a slot by which a replica counts as having gone on. */
  private List<SyncStep> notLeftBy(long sequence, UnaryOperator<List<SyncStep>> received) {
    List<SyncStep> last = new ArrayList<>();
    try (View.Scan scan = store.scanPrefix(STATE, prefix(sequence).bytes())) {
      while (last.size() < MAX_MOVED_STEPS && scan.next()) {
        List<SyncStep> steps = Records.parse(SyncStepList.parser(), scan.value()).getStepsList();
        List<SyncStep> taken = received.apply(steps);
        steps.stream().filter(step -> !isLeft(step, taken)).forEach(last::add);
      }
    }
    return last;
  }

  void add(AddSyncStep command, Batch batch) {
    ObjectRecord record = records.find(command.getRoute()).orElse(null);
    if (record == null || ObjectRecords.isFrozen(record)) {
      return;
    }
    if (!record.getHasSyncSteps()) {
      records.update(record.toBuilder().setHasSyncSteps(true).build(), batch);
    }
    long sequence = command.getRoute().getSequence();
    WalPlace end = command.getStep().getEnd();
    List<SyncStep> steps = new ArrayList<>(slot(sequence, end.getGeneration()));
    // A place keeps its first meaning, since a replica may be there.
    if (steps.stream().anyMatch(step -> step.getEnd().equals(end))) {
      return;
    }
    steps.add(command.getStep());
    if (steps.size() > STEPS_IN_SLOT) {
      steps.remove(
          steps.stream().filter(step -> isLeft(step, steps)).findFirst().orElse(steps.getFirst()));
    }
    put(sequence, steps, batch);
  }

  /** Stores what {@link #toMove} gave on another shard. */
  void adopt(long sequence, List<SyncStep> moved, Batch batch) {
    Multimaps.index(moved, step -> step.getEnd().getGeneration() >>> SLOT_SHIFT)
        .asMap()
        .values()
        .forEach(steps -> put(sequence, List.copyOf(steps), batch));
  }

  void drop(ObjectRecord record, Batch batch) {
    if (record.getHasSyncSteps()) {
      try (View.Scan scan =
          store.scanPrefix(STATE, prefix(ObjectRecords.sequenceOf(record)).bytes())) {
        while (scan.next()) {
          batch.delete(STATE, scan.key());
        }
      }
    }
  }

  /** Whether a replica has gone on from its end, in that generation or to the next. */
  private static boolean isLeft(SyncStep step, List<SyncStep> steps) {
    WalPlace end = step.getEnd();
    return steps.stream()
        .anyMatch(other ->
            other.getEnd().getGeneration() == end.getGeneration()
                ? other.getFromFrames() == end.getFrames() && !other.equals(step)
                : other.getEnd().getGeneration() == end.getGeneration() + 1);
  }

  private List<SyncStep> slot(long sequence, int generation) {
    byte[] stored = store.get(STATE, key(sequence, generation));
    return stored == null ? List.of() : Records.parse(SyncStepList.parser(), stored).getStepsList();
  }

  private void put(long sequence, List<SyncStep> steps, Batch batch) {
    batch.put(
        STATE,
        key(sequence, steps.getFirst().getEnd().getGeneration()),
        SyncStepList.newBuilder().addAllSteps(steps).build().toByteArray());
  }

  private byte[] key(long sequence, int generation) {
    return prefix(sequence).int32(generation >>> SLOT_SHIFT).bytes();
  }

  private Key prefix(long sequence) {
    return Shard.key(shard, 'y').int64(sequence);
  }
}
