package dev.flotilla.host.region;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.read.CopyUpdates;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.limits.Tenant;
import dev.flotilla.object.port.DatabaseView;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.runtime.Failure;
import dev.flotilla.wire.catalog.Configuration;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.read.Notice;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One database that has outposts, or may soon. */
final class FarDatabase implements Outpost.Listener {
  /** The commits of this long share a notice. */
  private static final long NOTICE_GAP_NANOS = Duration.ofMillis(2).toNanos();

  /**
   * Each drop holds the writes up, so a link that comes and goes must not cause one after another.
   */
  private static final Duration REST_AFTER_DROP = Duration.ofSeconds(5);

  /** Whoever had the outposts closed may have others to wait for. */
  private static final Duration REST_AFTER_WITHDRAWAL = Duration.ofSeconds(1);

  final RegionDemand demand;

  private final RegionTerm term;
  private final NodeContext context;
  private final Route route;
  private final long lineage;

  private final OutpostHosts hosts;

  /** Null until an outpost is first told of the database. */
  private @Nullable CopyUpdates updates;

  private final Announcements announcements = new Announcements();

  /** By region. */
  private final Map<String, Outpost> outposts = new TreeMap<>();

  private final Set<String> restingRegions = new HashSet<>();
  private long restsUntilNanos;
  private CompletableFuture<Void> withdrawal = completedFuture(null);

  private Notice last = Notice.getDefaultInstance();
  private long notifiedNanos;
  private boolean isNoticeDue;

  FarDatabase(RegionTerm term, Route route) {
    this.term = term;
    this.context = term.context();
    this.route = route;
    this.demand = new RegionDemand(context.loop());
    this.lineage = term.lineage().getAsLong();
    this.hosts = new OutpostHosts(route.getId());
    this.restsUntilNanos = context.loop().nanoTime();
    this.notifiedNanos = restsUntilNanos;
  }

  /** An earlier leader's outpost is closed like any other, and a new one takes its place. */
  void inherit(OutpostRecord record) {
    demand.onReads(record.getRegion(), 0);
    add(record).closeAsInherited();
  }

  void onStrayRead(String region, String edge) {
    Outpost outpost = outposts.get(region);
    if (outpost != null) {
      outpost.plans.onStrayRead(edge);
    }
  }

  /**
   * A part that finds no outpost is ahead of the next one's record in the log, so it needs no word.
   */
  CompletableFuture<Void> announce(CommitEntry part, Supplier<CompletableFuture<Void>> log) {
    if (!part.hasMore()) {
      demand.onWrite();
    }
    if (outposts.isEmpty()) {
      return log.get();
    }
    boolean changesOnlyRows =
        term.leader()
            .awake(route.getSequence())
            .filter(it -> it.changesOnlyRows(part.version()))
            .isPresent();
    CompletableFuture<Void> logged =
        announcements.add(part, changesOnlyRows).thenCompose(_ -> log.get());

    onNoticeDue();
    onProgress();
    return logged;
  }

  void onCommit(CommitEntry commit) {
    if (!outposts.isEmpty()) {
      if (updates != null) {
        updates.onCommit(commit);
      }
      onNoticeDue();
    }
  }

  /** See {@link FarReads#withdraw}. */
  CompletableFuture<Void> withdraw() {
    if (withdrawal.isDone()) {
      withdrawal = new CompletableFuture<>();
    }
    CompletableFuture<Void> result = withdrawal;
    closeAll();
    onProgress();
    return result;
  }

  /** The change that the outposts were closed for has been made. */
  void endRest() {
    restsUntilNanos = context.loop().nanoTime();
  }

  /** The term has ended, so the log refuses the parts that were held. */
  void stop(Failure cause) {
    announcements.release(_ -> true);
    withdrawal.completeExceptionally(cause);
    closeUpdates();
  }

  private void closeUpdates() {
    if (updates != null) {
      updates.close();
      updates = null;
    }
  }

  /** False once there is nothing to remember. */
  boolean tick() {
    Configuration configuration =
        term.leader()
            .state()
            .records
            .find(route)
            .filter(record -> !ObjectRecords.isFrozen(record))
            .map(record -> record.getDatabase().getConfiguration())
            .orElse(Configuration.getDefaultInstance());
    Set<String> wanted = demand.tick(configuration);
    for (Outpost outpost : List.copyOf(outposts.values())) {
      outpost.tick();
      if (!wanted.contains(outpost.record.getRegion()) || hasBetterHosts(outpost)) {
        outpost.close();
      }
    }
    wanted.stream().filter(this::mayOpen).forEach(this::open);
    boolean isNeeded = !outposts.isEmpty() || !demand.isEmpty();
    if (!isNeeded) {
      closeUpdates();
    }
    return isNeeded;
  }

  @Override
  public void onNoticeDue() {
    if (!isNoticeDue) {
      isNoticeDue = true;
      long leftNanos = notifiedNanos + NOTICE_GAP_NANOS - context.loop().nanoTime();
      if (leftNanos > 0) {
        context.loop().schedule(Duration.ofNanos(leftNanos), this::sendNotice);
      } else {
        context.loop().execute(this::sendNotice);
      }
    }
  }

  @Override
  public void onProgress() {
    announcements.release(count -> outposts.values().stream().allMatch(it -> it.hasHeard(count)));
    outposts.values().stream()
        .filter(Outpost::wasDropped)
        .forEach(it -> rest(it.record.getRegion()));
    outposts.values().removeIf(Outpost::hasEnded);
    if (outposts.isEmpty() && !withdrawal.isDone()) {
      restsUntilNanos = context.loop().nanoTime() + REST_AFTER_WITHDRAWAL.toNanos();
      withdrawal.complete(null);
    }
  }

  private void sendNotice() {
    isNoticeDue = false;
    notifiedNanos = context.loop().nanoTime();
    if (outposts.isEmpty() || term.leader().hasEnded()) {
      return;
    }
    DatabaseView view;
    try {
      view = term.openObject().apply(route).view();
    } catch (Failure notServing) {
      // It is being restored, say, or is in quarantine. Its reads must meet the leader's gates.
      closeAll();
      return;
    }
    if (updates == null) {
      updates =
          new CopyUpdates(
              lineage, context.heap(), new Tenant(view.record().getAccount(), route.getId()));
    }
    Notice.Builder notice =
        Notice.newBuilder()
            .setNumber(last.getNumber() + 1)
            .setEra(term.era())
            .setUpdate(
                updates.since(last.getUpdate().getLineage(), last.getUpdate().getVersion(), view));
    announcements.describe(notice);
    last = notice.build();
    outposts.values().forEach(outpost -> outpost.send(last));
  }

  private boolean hasBetterHosts(Outpost outpost) {
    List<String> lost = outpost.lostHosts();
    hosts.bench(lost);
    return !lost.isEmpty()
        && !hosts
            .choose(context.topology(), outpost.record.getRegion())
            .equals(outpost.record.getHostsList());
  }

  private boolean mayOpen(String region) {
    return !outposts.containsKey(region)
        && !region.equals(context.self().region())
        && !restingRegions.contains(region)
        && withdrawal.isDone()
        && context.loop().nanoTime() - restsUntilNanos >= 0
        && term.leader().state().records.find(route).filter(ObjectRecords::isLeaving).isEmpty();
  }

  private void open(String region) {
    List<String> chosen = hosts.choose(context.topology(), region);
    if (!chosen.isEmpty()) {
      add(OutpostRecord.newBuilder()
              .setRoute(route)
              .setRegion(region)
              .addAllHosts(chosen)
              .setId(context.random().nextLong())
              .build())
          .tick();
    }
  }

  private Outpost add(OutpostRecord record) {
    Outpost outpost = new Outpost(term, record, this);
    outposts.put(record.getRegion(), outpost);
    return outpost;
  }

  private void rest(String region) {
    restingRegions.add(region);
    context.loop().schedule(REST_AFTER_DROP, () -> restingRegions.remove(region));
  }

  private void closeAll() {
    List.copyOf(outposts.values()).forEach(Outpost::close);
  }
}
