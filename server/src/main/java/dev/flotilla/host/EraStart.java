package dev.flotilla.host;

import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.host.region.LeaseWait;
import dev.flotilla.host.state.CatchUp;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Store;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.SummaryOrBuilder;
import dev.flotilla.wire.shard.Command;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A data shard's leader after an override or a restore. The entries that were lost may have held
 * deletes, rotations, blocks and moves, so it serves nothing, and confirms no entry, until it has
 * made up for them. The sequencer tells it, once it has noted in the catalog that this era has had
 * a leader. A routing replica can do so after that, or at once if the heir was named.
 */
final class EraStart {
  private static final Logger LOG = LoggerFactory.getLogger(EraStart.class);
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int COMMANDS_IN_FLIGHT = 128;

  /** The sequencer gets so many tries first, since it knows better which creates were confirmed. */
  private static final int SEQUENCERS_TRIES = 4;

  private final NodeContext context;
  private final RoutingClient routing;
  private final Shard shard;
  private final long caughtUpEra;
  private final boolean hasHadReadRegions;
  private final Runnable onCaughtUp;
  private boolean ended;

  /** A sequencer that hangs has been asked, and is not asked again until that call ends. */
  private final Set<String> asked = new HashSet<>();

  private int tries;
  private boolean isAskingReplicas;
  private boolean catchingUp;
  private List<String> made = List.of();

  EraStart(
      NodeContext context,
      RoutingClient routing,
      Shard shard,
      SummaryOrBuilder summary,
      Runnable onCaughtUp) {
    this.routing = routing;
    this.caughtUpEra = summary.getEra();
    this.hasHadReadRegions = summary.getHasHadReadRegions();
    this.context = context;
    this.shard = shard;
    this.onCaughtUp = onCaughtUp;
  }

  void start() {
    ask();
  }

  private void ask() {
    if (ended || catchingUp) {
      return;
    }
    FeedQuery query =
        FeedQuery.newBuilder()
            .setShard(shard.replica().shard())
            .setAfter(shard.cursor())
            .setEra(Math.toIntExact(shard.replica().era()))
            .build();
    for (Topology.Node control : context.topology().with(Role.CONTROL)) {
      if (asked.add(control.name())) {
        Futures.on(
            context.loop(),
            context.network().call(control.name(), BackupCalls.FEED, query, TIMEOUT),
            this::catchUp,
            _ -> asked.remove(control.name()));
      }
    }
    if (++tries > SEQUENCERS_TRIES && !isAskingReplicas) {
      isAskingReplicas = true;
      Futures.on(
          context.loop(),
          routing.call(RoutingCalls.SHARD_FEED, query, TIMEOUT),
          this::catchUp,
          _ -> isAskingReplicas = false);
    }
    context.loop().schedule(PAUSE, this::ask);
  }

  /**
   * The ids of the databases that it has made although an absent member may have had them, with
   * writes.
   */
  List<String> made() {
    return made;
  }

  /** Call it when the term ends. */
  void stop() {
    ended = true;
  }

  /** A proposal fails only with the term, and the next leader starts over. */
  private void catchUp(ShardFeed feed) {
    if (ended || catchingUp) {
      return;
    }
    catchingUp = true;
    if (caughtUpEra >= shard.replica().wholeSinceEra()) {
      // The shard was only healed. It has lost nothing, so its ordinary feed will do.
      log(new ArrayList<>());
      return;
    }
    Store.Snapshot snapshot = context.store().snapshot();
    // With no sign of a loss, the creates that the shard lacks have only been waiting for it.
    boolean isIntact = feed.hasIntactSinceEra() && caughtUpEra >= feed.getIntactSinceEra();
    long lostThrough = isIntact ? 0 : feed.getCommitted();
    CatchUp catchUp =
        new CatchUp(snapshot, shard.replica().shard(), shard.cursor(), lostThrough, feed);
    report(
        catchUp.made().stream()
            .filter(it -> it.getRoute().getSequence() <= feed.getCommitted())
            .toList());
    Futures.on(
        context.loop(),
        context
            .offload(() -> {
              try (snapshot) {
                return catchUp.commands();
              }
            })
            .thenCombine(outwaitLeases(feed), (commands, _) -> commands),
        this::log);
  }

  private void report(List<Database> databases) {
    made = databases.stream().map(it -> it.getRoute().getId()).toList();
    for (Database database : databases) {
      LOG.warn(
          "Shard {} makes the database {} ({}) after its override. Any writes that an absent member"
              + " took for it are in that member's copy",
          shard.replica().shard(),
          database.getName(),
          database.getRoute().getId());
    }
  }

  /** The records of outposts may have been lost, and those still serve what the last era had. */
  private CompletableFuture<Void> outwaitLeases(ShardFeed feed) {
    return hasHadReadRegions
            || feed.getEntriesList().stream().anyMatch(Changes::mentionsReadRegions)
        ? LeaseWait.outwait(context, shard.replica()::members, () -> !ended)
        : CompletableFuture.completedFuture(null);
  }

  private void log(List<Command> commands) {
    DataCommand era = DataCommand.newBuilder().setEra(shard.replica().era()).build();
    commands.add(Command.newBuilder().setOwn(era.toByteString()).build());
    logFrom(commands, 0);
  }

  private void logFrom(List<Command> commands, int first) {
    if (ended) {
      return;
    }
    if (first == commands.size()) {
      onCaughtUp.run();
      return;
    }
    int end = Math.min(first + COMMANDS_IN_FLIGHT, commands.size());
    Futures.all(
            commands.subList(first, end).stream()
                .map(command -> shard.replica().propose(command.toByteString()))
                .toList())
        .thenRun(() -> context.loop().execute(() -> logFrom(commands, end)));
  }
}
