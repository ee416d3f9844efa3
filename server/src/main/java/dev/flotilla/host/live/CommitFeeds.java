package dev.flotilla.host.live;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.change.ContentIds;
import dev.flotilla.change.NoticeLog;
import dev.flotilla.change.TableChanges;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.CommitObserver;
import dev.flotilla.host.leader.Grants;
import dev.flotilla.host.leader.LocalLeaders;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.host.state.ObjectRecords;
import dev.flotilla.host.usage.Billing;
import dev.flotilla.limits.HeapPool;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.protocol.ChangeCalls;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Loop;
import dev.flotilla.transport.Network;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.change.AwaitCommits;
import dev.flotilla.wire.change.NewCommits;
import dev.flotilla.wire.host.ObjectRecord;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Tells edges of the commits of the databases that they listen to, for one term. It wakes no
 * database. While nobody listens, it costs a commit one look at an empty map.
 */
public final class CommitFeeds implements CommitObserver {

  private final Loop loop;
  private final HeapPool heap;
  private final ShardLeader leader;
  private final Billing billing;

  /** By sequence number. Other threads only look for keys. */
  private final Map<Long, CommitFeed> feeds = new ConcurrentHashMap<>();

  public CommitFeeds(NodeContext context, ShardLeader leader, Billing billing) {
    this.loop = context.loop();
    this.heap = context.heap();
    this.leader = leader;
    this.billing = billing;
  }

  public static void serve(Network network, LocalLeaders<CommitFeeds> feeds, Quotas quotas) {
    network.serve(
        ChangeCalls.AWAIT,
        (_, asked) -> {
          quotas.checkNotSuspended(
              asked.hasKnown() ? asked.getKnown().getAccount() : asked.getGrant().getAccount());
          return feeds.of(asked.getRoute().getShard(), asked.getEra()).await(asked);
        });
  }

  /** For any thread. */
  public boolean hasListeners(long sequence) {
    return find(sequence) != null;
  }

  private CompletableFuture<NewCommits> await(AwaitCommits request) {
    if (!request.hasKnown()) {
      return leader.readLatest(() -> {
        ObjectRecord record = leader.state().records.require(request.getRoute());
        Grants.checkRead(request.getGrant(), record.getDatabase());
        billing.admit(record);
        return answer(request);
      });
    }
    // A commit is true whoever tells of it, so only a refusal needs the true leader.
    return completedFuture(request)
        .thenCompose(this::answerOnNews)
        .exceptionallyCompose(leader::refuse);
  }

  @Override
  public void onCommit(long account, CommitEntry commit) {
    CommitFeed feed = find(commit.layer());
    if (feed == null || commit.hasMore()) {
      return;
    }
    // A restore or an upload commits while the database sleeps.
    TableChanges tables =
        leader
            .awake(commit.layer())
            .map(object -> object.tablesChangedBy(commit.version()))
            .orElse(TableChanges.UNKNOWN);
    feed.add(
        tables.toNotice(
            ContentIds.of(
                feed.route,
                leader.replica().wholeSinceEra(),
                commit.version(),
                commit.timeMillis())));
  }

  @Override
  public void onChanged(Database database) {
    onRecordChanged(database.getRoute().getSequence());
  }

  @Override
  public void onDeleted(ObjectRecord last) {
    onRecordChanged(ObjectRecords.sequenceOf(last));
  }

  @Override
  public void onDeparting(long sequence) {
    onRecordChanged(sequence);
  }

  private void onRecordChanged(long sequence) {
    CommitFeed feed = find(sequence);
    if (feed != null) {
      loop.execute(feed::wake);
    }
  }

  @Override
  public void tick() {
    feeds.values().stream().filter(CommitFeed::isAbandoned).toList().forEach(this::drop);
    feeds.values().forEach(CommitFeed::trim);
  }

  /** The term has ended, so the calls that wait are sent on to the next leader. */
  @Override
  public void stop(Failure cause) {
    List.copyOf(feeds.values()).forEach(this::drop);
  }

  private void drop(CommitFeed feed) {
    feed.close();
    feeds.remove(feed.route.getSequence());
  }

  private CompletableFuture<NewCommits> answerOnNews(AwaitCommits request) {
    NewCommits now = answer(request);
    if (now.getCommitsCount() > 0
        || !now.getAfter().equals(request.getAfter())
        || !now.getDatabase().equals(request.getKnown())) {
      return completedFuture(now);
    }
    return requireNonNull(find(request.getRoute().getSequence()))
        .awaitNews(Duration.ofMillis(request.getWaitMillis()))
        .thenApply(_ -> answer(request));
  }

  private NewCommits answer(AwaitCommits request) {
    leader.checkLeading();
    ObjectRecord record = leader.state().records.require(request.getRoute());
    return feedOf(record).since(request.getAfter()).setDatabase(record.getDatabase()).build();
  }

  private CommitFeed feedOf(ObjectRecord record) {
    Route route = record.getDatabase().getRoute();
    return feeds.computeIfAbsent(
        route.getSequence(),
        _ ->
            new CommitFeed(
                loop,
                route,
                new NoticeLog(
                    heap,
                    record.getDatabase(),
                    ContentIds.of(
                        route, leader.replica().wholeSinceEra(), record.getVolume().getHead()))));
  }

  private @Nullable CommitFeed find(long sequence) {
    return feeds.isEmpty() ? null : feeds.get(sequence);
  }
}
