package dev.flotilla.control.sequencer;

import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Changes;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.control.Drift;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends the drift that routing replicas report, where the sequencer's own log bears it out. A
 * repair does nothing to a shard that does not need it, so a late or repeated report is harmless.
 */
public final class Repairs {
  private static final Logger LOG = LoggerFactory.getLogger(Repairs.class);
  private static final int PER_SECOND = 20;

  private final CatalogLog log;
  private final Sequencer sequencer;
  private final Counter repairs;
  private int allowance = PER_SECOND;

  public Repairs(Epoch epoch, Sequencer sequencer) {
    this.log = epoch.log;
    this.sequencer = sequencer;
    this.repairs = epoch.context.metrics().counter("flotilla.catalog.repairs");
    epoch.every(Duration.ofSeconds(1), () -> allowance = PER_SECOND);
  }

  public void mend(Drift drift) {
    sequencer.checkAvailable();
    for (long sequence : drift.getMissedDeletesList()) {
      Entry delete = log.entry(sequence);
      if (delete != null && delete.hasDatabaseDeleted()) {
        Database database = delete.getDatabaseDeleted();
        append(Entry.newBuilder().setObjectRemoved(database), database, "Repeating the delete");
      }
    }
    for (Database missing : drift.getMissingList()) {
      Entry latest = log.map().database(missing.getAccount(), missing.getName());
      if (latest != null
          && Changes.isLiveDatabase(latest)
          && Changes.database(latest).getRoute().equals(missing.getRoute())) {
        Database database = Changes.database(latest);
        Entry joined = log.entry(database.getRoute().getSequence());
        boolean cameByMove = joined != null && joined.hasMoveStarted();
        append(
            Entry.newBuilder().setObjectRestored(database).setCameByMove(cameByMove),
            database,
            "Reporting the loss");
      }
    }
  }

  private void append(Entry.Builder repair, Database database, String what) {
    if (allowance > 0) {
      allowance--;
      repairs.increment();
      int shard = database.getRoute().getShard();
      LOG.warn("{} of database {}, which shard {} lacks", what, database.getRoute().getId(), shard);
      sequencer.append(repair.setShard(shard));
    }
  }
}
