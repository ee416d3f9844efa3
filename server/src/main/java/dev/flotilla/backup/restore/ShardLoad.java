package dev.flotilla.backup.restore;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.Archive;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Chain;
import dev.flotilla.backup.archive.LoopCalls;
import dev.flotilla.backup.archive.OwedRecoveries;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.backup.blob.Threads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Shards;
import dev.flotilla.fleet.Topology;
import dev.flotilla.host.state.CatchUp;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.routing.RoutingClient;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.shard.Shard;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.DiskUse;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.backup.LoadBackup;
import dev.flotilla.wire.backup.Loading;
import dev.flotilla.wire.backup.Part;
import dev.flotilla.wire.backup.ShardFeed;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.routing.PlacementsQuery;
import dev.flotilla.wire.shard.Command;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads one shard's backup into a {@link Restoration}, and brings it in line with the catalog. */
final class ShardLoad {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLoad.class);

  /** What one visit to the loop writes or applies. */
  private static final int STEP_ITEMS = 128;

  private static final Duration CATALOG_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FEED_TIMEOUT = Duration.ofMinutes(1);

  /**
   * A step takes no more entries once it has this many bytes, since room is checked between steps.
   */
  private static final int STEP_BYTES = 1 << 20;

  /** How long a compaction may take to give room back. */
  private static final int ROOM_SECONDS = 30;

  /** The log has the rest. */
  private static final int NAMED_DAMAGE = 20;

  /** How long a new fleet's sequencer may take to begin its backup. */
  private static final int BEGINNING_SECONDS = 20;

  /** A backup to look in. Not all entries in a lost fleet's count. */
  record Origin(Supplier<Backup> backup, CatalogCut cut) {
    boolean isOwn() {
      return cut.equals(CatalogCut.NONE);
    }
  }

  private final NodeContext context;
  private final LoopCalls onLoop;
  private final int shard;
  private final LoadBackup order;
  private final Restoration target;
  private final Path tempDir;
  private final Loading.Builder progress = Loading.newBuilder();
  private long index;

  ShardLoad(
      NodeContext context, LoadBackup order, Restoration target, Threads threads, Path tempDir) {
    this.tempDir = tempDir;
    this.context = context;
    this.onLoop = new LoopCalls(context.loop(), threads);
    this.shard = order.getShard();
    this.order = order;
    this.target = target;
  }

  /** On the loop, to which it belongs. */
  Loading progress() {
    return progress.build();
  }

  /** A load that fails gives its room back. */
  void run(List<Origin> origins) {
    try {
      loadFromFirst(origins);
    } catch (Failure failure) {
      onLoop.run(() -> {
        if (target.isUndisturbed()) {
          discard();
        }
      });
      throw failure;
    }
  }

  /** On the loop. */
  private void discard() {
    Batch batch = new Batch();
    byte[] keys = new Key().int32(shard).bytes();
    batch.deleteRange(Space.STATE, keys, Key.after(keys));
    target.write(batch);
  }

  /** It takes the first origin that has anything of the shard. */
  private void loadFromFirst(List<Origin> origins) {
    for (Origin origin : origins) {
      Backup backup = open(origin);
      if (order.getIfAny() || !origin.equals(origins.getLast())) {
        checkIsThere(backup);
      }
      if (backup.shard(shard).isBegun()) {
        if (origin.isOwn() && !backup.catalog().forks().isEmpty()) {
          throw aheadOfCatalog();
        }
        if (origin.isOwn()) {
          markIfReplaced(backup);
        }
        restore(backup, origin, origins.getFirst());
        return;
      }
    }
    if (!order.getIfAny()) {
      throw ShardReading.noSnapshot();
    }
    onLoop.run(() -> progress.setAbsent(true));
  }

  private Backup open(Origin origin) {
    Backup backup = origin.backup().get();
    return order.getAcceptOlder() ? backup.searchingWhatAnswers() : backup;
  }

  /** It comes before the backup is read, so that a region that is only cut off stops soonest. */
  private void markIfReplaced(Backup backup) {
    PlacementsQuery query = PlacementsQuery.getDefaultInstance();
    try {
      onLoop
          .await(() ->
              new RoutingClient(context).call(RoutingCalls.PLACEMENTS, query, CATALOG_TIMEOUT))
          .getShardsList()
          .stream()
          .filter(it -> it.getShard() == shard && !it.getPending().getLostRegion().isEmpty())
          .forEach(
              it -> backup.replacedIn(it.getPending().getLostRegion()).mark(shard, it.getEra()));
    } catch (Failure failure) {
      // A lost region's place may take no more writes, and must still be restored from.
      LOG.warn(
          "Shard {} is restored with no marker for its region: {}", shard, failure.getMessage());
    }
  }

  /** No earlier fleet's backup, and no empty shard, may stand in for one that is out of reach. */
  private void checkIsThere(Backup backup) {
    for (int second = 0; !backup.isInReach(); second++) {
      if (second == BEGINNING_SECONDS) {
        throw Code.NOT_FOUND.because(
            "the backup of fleet " + backup.fleet() + " is empty or out of reach");
      }
      onLoop.threads().sleep(Duration.ofSeconds(1));
    }
  }

  /** Such a catalog gives its numbers out again, and new databases would lie on old ones' pages. */
  private static Failure aheadOfCatalog() {
    return Code.CONFLICT.because(
        "the backup has a later history than the fleet's catalog; use `flotilla fleet restore`");
  }

  private static Failure ofEarlierEra(Chain chain) {
    return Code.CONFLICT.because(
        "its backup ends at %s, before its last override or restore; an earlier place"
                .formatted(chain.end().time())
            + " may have the rest of the backup, and otherwise `flotilla shard restore"
            + " --accept-older` takes this");
  }

  private void restore(Backup backup, Origin origin, Origin first) {
    ShardReading.Read read =
        new ShardReading(
                backup.placesOf(shard),
                origin.cut().lastCursorOf(shard),
                order.getAcceptOlder(),
                new Loader(origin.cut()))
            .read();
    Chain chain = read.chain();
    List<String> missing = new ArrayList<>(read.missing());
    missing.forEach(it -> LOG.warn("Shard {} is restored although {}", shard, it));
    catchUp(backup, origin, read);
    if (first.isOwn() && !Shards.isLedger(shard)) {
      noteOwed(first.backup().get(), backup, chain).ifPresent(missing::add);
    }
    long lastTerm =
        Stream.concat(chain.archive().listFromNewest().points(), Stream.ofNullable(chain.beyond()))
            .mapToLong(Point::term)
            .reduce(chain.end().term(), Math::max);
    onLoop.run(() -> {
      target.finish(lastTerm);
      progress.setDone(true).setAsOfMillis(chain.end().timeMillis());
      progress.addAllMissing(Iterables.limit(missing, NAMED_DAMAGE));
    });
  }

  /** Gives what is wrong, if it was told to go on without the note. */
  private Optional<String> noteOwed(Backup own, Backup source, Chain chain) {
    try {
      own.owedRecoveries()
          .add(new OwedRecoveries.Owed(LostSpan.endOf(source, chain), shard, source.fleet()));
      return Optional.empty();
    } catch (Failure failure) {
      String problem =
          "the backup takes no note that the databases which were just deleted must be brought"
              + " back: "
              + failure.getMessage();
      if (!order.getAcceptOlder()) {
        throw Code.CONFLICT.because(problem + "; `--accept-older` does without them");
      }
      return Optional.of(problem);
    }
  }

  private final class Loader implements ShardReading.Sink {
    private final CatalogCut cut;

    Loader(CatalogCut cut) {
      this.cut = cut;
    }

    @Override
    public void begin(Chain chain, long snapshotBytes) {
      if (!order.getAcceptOlder() && chain.end().era() < feed(Long.MAX_VALUE).getWholeSinceEra()) {
        throw ofEarlierEra(chain);
      }
      index = chain.end().index();
      onLoop.run(() -> {
        discard();
        progress
            .setBytes(0)
            .setTotalBytes(snapshotBytes + chain.logBytes())
            .setAsOfMillis(chain.end().timeMillis());
      });
    }

    @Override
    public void write(Part part) {
      ShardLoad.this.write(part);
    }

    @Override
    public void apply(Stream<Archive.Logged> entries) {
      WithinCatalog allowed = new WithinCatalog(cut, shard);
      ShardLoad.this.apply(
          entries
              .map(it ->
                  new Archive.Logged(it.index(), allowed.apply(Restoration.commandOf(it.bytes()))))
              .filter(command -> !command.bytes().isEmpty()));
    }
  }

  private void write(Part part) {
    awaitRoom();
    List<List<ByteString>> values = Lists.partition(part.getValuesList(), STEP_ITEMS);
    List<List<ByteString>> keys = Lists.partition(part.getKeysList(), STEP_ITEMS);
    for (int i = 0; i < keys.size(); i++) {
      Batch batch = Restoration.batchOf(keys.get(i), values.get(i));
      onLoop.run(() -> target.write(batch));
    }
    pace(part.getSerializedSize());
  }

  private void apply(Stream<Archive.Logged> commands) {
    List<Archive.Logged> step = new ArrayList<>();
    commands.forEachOrdered(command -> {
      step.add(command);
      if (step.size() == STEP_ITEMS || bytesOf(step) >= STEP_BYTES) {
        applyStep(step);
        step.clear();
      }
    });
    if (!step.isEmpty()) {
      applyStep(step);
    }
  }

  private void applyStep(List<Archive.Logged> step) {
    awaitRoom();
    onLoop.run(() -> {
      step.forEach(command -> target.apply(command.index(), command.bytes()));
      // Changed records would otherwise pile up in memory, and then hold the loop.
      target.checkpoint();
    });
    pace(bytesOf(step));
  }

  private static long bytesOf(List<Archive.Logged> step) {
    return step.stream().mapToLong(command -> command.bytes().size()).sum();
  }

  /**
   * It takes as much of the disk as a replica that catches up may, so the host's other shards live.
   */
  private void awaitRoom() {
    for (int second = 0; !context.store().room().allows(DiskUse.ORDINARY); second++) {
      if (second == ROOM_SECONDS) {
        throw Code.CONFLICT.because(
            "the disk of %s has no room for it; make room there, and restore it again"
                .formatted(context.name()));
      }
      onLoop.threads().sleep(Duration.ofSeconds(1));
    }
  }

  /** Waiting for the disk keeps the load from outrunning it. */
  private void pace(long bytes) {
    var _ =
        onLoop.await(() -> {
          progress.setBytes(Math.min(progress.getBytes() + bytes, progress.getTotalBytes()));
          return context.store().sync();
        });
  }

  private void catchUp(Backup backup, Origin origin, ShardReading.Read read) {
    long cursor = Shard.storedCursor(context.store(), shard);
    ShardFeed feed = feed(cursor);
    // The sequencer may not have left its note yet.
    if (origin.isOwn() && cursor > feed.getLast()) {
      throw aheadOfCatalog();
    }
    if (!read.holes().causes().isEmpty()) {
      HoledDatabases holed = new HoledDatabases(context.store(), shard, read.holes());
      Batch arrivals = holed.cleanSlates();
      onLoop.run(() -> target.write(arrivals));
      append(holed.commands(cursor));
    }
    CatchUp catchUp = new CatchUp(context.store(), shard, cursor, Long.MAX_VALUE, feed);
    // A fleet's restore has taken such moves back: see UnfinishedMoves.
    List<Database> moves = origin.isOwn() ? catchUp.missedMoves() : List.of();
    if (!moves.isEmpty()) {
      append(catchUp.removals().stream().map(Command::toByteString));
      var stays =
          new EarlierStays(backup, tempDir, read.chain().completeMillis(), this::repeatMove);
      stays.awaitSources(moves, context.loop().wallMillis(), onLoop.threads());
      stays.find(moves);
    }
    append(catchUp.commands().stream().map(Command::toByteString));
  }

  private void repeatMove(EarlierStays.Copy copy) {
    RepeatedMove move = new RepeatedMove(context.store(), shard, copy);
    onLoop.run(() -> target.write(move.cleanSlate()));
    // A parcel is as much as one visit to the loop should store.
    move.commands().forEachOrdered(command -> append(Stream.of(command)));
  }

  private void append(Stream<ByteString> commands) {
    apply(commands.map(command -> new Archive.Logged(++index, command)));
  }

  private ShardFeed feed(long cursor) {
    FeedQuery query = FeedQuery.newBuilder().setShard(shard).setAfter(cursor).build();
    for (Topology.Node control : onLoop.get(() -> context.topology().with(Role.CONTROL))) {
      try {
        return onLoop.await(
            () -> context.network().call(control.name(), BackupCalls.FEED, query, FEED_TIMEOUT));
      } catch (Failure _) {
        // Another control node may be the sequencer.
      }
    }
    throw Code.UNAVAILABLE.because(
        "no sequencer answers, to say which databases have been deleted");
  }
}
