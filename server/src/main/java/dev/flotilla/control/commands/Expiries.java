package dev.flotilla.control.commands;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.control.sequencer.Admission;
import dev.flotilla.control.sequencer.DeliveryWatermarks;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.protocol.OrderReceiver.Validity;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeletedDatabase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the databases whose time is up. It walks round those that have an expiry, a page at a
 * time, so it keeps nothing that a new sequencer would have to learn. A delete that is refused is
 * tried again on the next pass.
 */
public final class Expiries {
  private static final Logger LOG = LoggerFactory.getLogger(Expiries.class);

  private static final int PAGE_DATABASES = 500;
  private static final Duration PAGE_PAUSE = Duration.ofMillis(50);
  private static final Duration PASS_PAUSE = Duration.ofSeconds(2);

  private final Epoch epoch;
  private final DeliveryWatermarks checkpoints;
  private final Admission admission;
  private final DatabaseCommands databases;
  private final BiConsumer<String, Database> onExpired;

  public Expiries(
      Epoch epoch,
      DeliveryWatermarks checkpoints,
      Admission admission,
      DatabaseCommands databases,
      BiConsumer<String, Database> onExpired) {
    this.epoch = epoch;
    this.checkpoints = checkpoints;
    this.admission = admission;
    this.databases = databases;
    this.onExpired = onExpired;
  }

  public void start() {
    epoch.after(PASS_PAUSE, () -> walkAfter(Database.getDefaultInstance()));
  }

  private void walkAfter(Database last) {
    epoch.after(epoch.log.map().expiring(last, PAGE_DATABASES), this::expire);
  }

  private void expire(List<Database> page) {
    if (page.stream().anyMatch(database -> database.getExpiry().getAtMillis() != 0)) {
      checkpoints.keepClock();
    }
    var deletes = page.stream().filter(databases::hasExpired).map(this::delete).toList();
    epoch.after(
        Futures.all(deletes),
        _ -> {
          if (page.size() < PAGE_DATABASES) {
            start();
          } else {
            epoch.after(PAGE_PAUSE, () -> walkAfter(page.getLast()));
          }
        });
  }

  private CompletableFuture<Void> delete(Database database) {
    DeleteDatabase delete =
        DeleteDatabase.newBuilder()
            .setAccount(database.getAccount())
            .setName(database.getName())
            .setOnlyIfExpired(true)
            .build();
    return completedFuture(delete.getAccount())
        .thenCompose(account ->
            admission.<DeletedDatabase>admit(
                account, Validity.UNLIMITED, request -> databases.delete(request, delete)))
        .handle((deleted, _) -> {
          if (deleted != null) {
            report(deleted.getDatabase());
          }
          return null;
        });
  }

  private void report(Database expired) {
    LOG.atInfo()
        .addKeyValue("account", expired.getAccount())
        .addKeyValue("database", expired.getName())
        .addKeyValue("id", expired.getRoute().getId())
        .log("A database has expired");
    Entry account = requireNonNull(epoch.log.map().accounts().account(expired.getAccount()));
    onExpired.accept(account.getAccount().getSlug(), expired);
  }
}
