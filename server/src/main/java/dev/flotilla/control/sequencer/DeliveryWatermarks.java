package dev.flotilla.control.sequencer;

import com.google.common.collect.Maps;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Tallies;
import dev.flotilla.wire.catalog.Checkpoint;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.LastEntries;
import dev.flotilla.wire.feed.ShardTally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Records in the log how far it is delivered, and how far it may be trimmed.
 *
 * <p>Trimming removes a delete with its create, so it must not pass one that a shard has yet to
 * commit. When a shard with no leader would hold the whole fleet back, what it lacks is therefore
 * said again at the log's end. The shard crosses the gap when it returns.
 */
public final class DeliveryWatermarks {
  private static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration CLOCK_PERIOD = Duration.ofMinutes(1);

  /** Repeats are entries too, so there must be more to gain, or an idle log would never rest. */
  private static final int WORTH_REPEATING = 100;

  private final Epoch epoch;
  private final CatalogLog log;
  private final Sequencer sequencer;
  private final ShardFeeder shardFeeder;
  private long appendedAtMillis;
  private boolean isClockDue;
  private boolean stopped;

  DeliveryWatermarks(Epoch epoch, Sequencer sequencer) {
    this.epoch = epoch;
    this.log = epoch.log;
    this.sequencer = sequencer;
    this.shardFeeder = sequencer.shardFeeder();
  }

  void start() {
    epoch.every(PERIOD, this::appendIfFurther);
  }

  /** The epoch is about to end, and an entry on its way would cost the successor a round trip. */
  void stop() {
    stopped = true;
  }

  /** Has a checkpoint note the clock each minute. A new epoch loses the time after the last. */
  public void keepClock() {
    isClockDue |= sequencer.clockMillis() - appendedAtMillis >= CLOCK_PERIOD.toMillis();
  }

  private void appendIfFurther() {
    if (stopped) {
      return;
    }
    Entry previous = log.map().checkpoint();
    Checkpoint before =
        previous == null ? Checkpoint.getDefaultInstance() : previous.getCheckpoint();
    long delivered = shardFeeder.delivered(_ -> true);
    long assured = Math.max(delivered, before.getTrimmable());
    long trimmable = passStuckShards(assured);
    if (!isClockDue
        && trimmable == assured
        && before.getDelivered() >= Math.min(delivered, sequencer.lastChange())) {
      return;
    }
    isClockDue = false;
    appendedAtMillis = sequencer.clockMillis();
    appendLastEntries();
    sequencer.append(
        Sequencer.replacing(previous)
            .setCheckpoint(
                Checkpoint.newBuilder()
                    .setDelivered(delivered)
                    .setTrimmable(trimmable)
                    .setBackedUp(epoch.trimmer.backedUp())
                    .setPublished(log.published().getSequence())));
  }

  /** How far trimming may go, which is beyond {@code assured} only after repeats. */
  private long passStuckShards(long assured) {
    long reach = shardFeeder.delivered(shard -> !shardFeeder.isStuck(shard));
    if (log.horizon().getTrimmed() < assured || reach - assured < WORTH_REPEATING) {
      return assured;
    }
    List<Entry.Builder> repeats = new ArrayList<>();
    shardFeeder
        .stuck()
        .forEach((shard, committed) -> {
          for (Entry entry :
              log.entriesOf(shard, Math.max(committed, assured), Integer.MAX_VALUE)) {
            if (entry.getSequence() <= reach) {
              repeatOf(entry).ifPresent(repeat -> repeats.add(repeat.setShard(shard)));
            }
          }
        });
    if (reach - assured < WORTH_REPEATING + 2L * repeats.size()) {
      return assured;
    }
    repeats.forEach(sequencer::append);
    return reach;
  }

  /** Any other entry stays in the log until a later one of its shard says more. */
  private Optional<Entry.Builder> repeatOf(Entry entry) {
    Entry.Builder repeat = Entry.newBuilder().setRepeat(true);
    return switch (entry.getChangeCase()) {
      // It also keeps the name taken. If that has passed on, the shard has committed the delete.
      case DATABASE_DELETED -> {
        Database deleted = entry.getDatabaseDeleted();
        Entry latest = log.map().database(deleted.getAccount(), deleted.getName());
        yield latest != null && latest.getSequence() == entry.getSequence()
            ? Optional.of(repeat.setDatabaseDeleted(deleted))
            : Optional.empty();
      }
      case GROUP_DELETED -> {
        Group deleted = entry.getGroupDeleted();
        Entry latest = log.map().accounts().groupEntry(deleted.getAccount(), deleted.getName());
        yield latest != null && latest.getSequence() == entry.getSequence()
            ? Optional.of(repeat.setGroupDeleted(deleted).addAllReplaces(entry.getReplacesList()))
            : Optional.empty();
      }
      case MOVE_ENDED ->
          Optional.of(
              repeat.setObjectRemoved(
                  entry.getMoveEnded().getDatabase().toBuilder()
                      .setRoute(entry.getMoveEnded().getVacated())));
      case OBJECT_REMOVED -> Optional.of(repeat.setObjectRemoved(entry.getObjectRemoved()));
      default -> Optional.empty();
    };
  }

  private void appendLastEntries() {
    for (LastEntries now :
        Tallies.inBlocks(Maps.transformValues(log.tallies().all(), ShardTally::getLast))) {
      Entry earlier = log.map().lastEntries(now.getBlock());
      if (earlier == null || !earlier.getLastEntries().equals(now)) {
        sequencer.append(Sequencer.replacing(earlier).setLastEntries(now));
      }
    }
  }
}
