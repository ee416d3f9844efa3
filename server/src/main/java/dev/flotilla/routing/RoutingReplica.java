package dev.flotilla.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.MessageLite;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.CatalogRepairer;
import dev.flotilla.catalog.Hints;
import dev.flotilla.catalog.PrefixSearch;
import dev.flotilla.catalog.Trimmer;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedReader;
import dev.flotilla.catalog.feed.FeedSource;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Space;
import dev.flotilla.transport.Method;
import dev.flotilla.transport.Network;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.feed.Append;
import dev.flotilla.wire.feed.Appended;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The routing role: the whole catalog on this node's disk. The sequencer pushes entries to it, and
 * when that stops it asks its peers. It never reads the central store.
 */
public final class RoutingReplica {
  private static final Duration FOLLOW_PERIOD = Duration.ofMillis(500);
  private static final Duration STALL = Duration.ofSeconds(5);

  private final NodeContext context;
  private final CatalogLog log;
  private final Trimmer trimmer;
  private final FeedReader reader;
  private final Voter voter;
  private final Recovery recovery;
  private final CatchUpRounds rounds;
  private final ReplicaFreshness freshness;
  private final Hints hints;
  private final ShardRounds shardRounds;

  private final Inspector inspector;
  private BooleanSupplier isDiskHung = () -> false;
  private long copiedThrough;

  public RoutingReplica(NodeContext context) {
    this.context = context;
    this.log = new CatalogLog(context, Space.ROUTING);
    this.trimmer = new Trimmer(context.loop(), log);

    this.reader = new FeedReader(context, log);
    this.voter = new Voter(context, log, reader);
    this.rounds = new CatchUpRounds(context, log, voter, reader);
    this.hints = new Hints(context.store(), Space.ROUTING, log);
    this.shardRounds = new ShardRounds(context, log, voter, hints);
    this.recovery = new Recovery(context, log, rounds, voter, reader);
    this.freshness = new ReplicaFreshness(context, log, voter, rounds);
    this.inspector = new Inspector(context, log);
  }

  /** A heartbeat needs no disk, so its answer tells the sequencer if the disk hangs. */
  public void watchDisk(BooleanSupplier isHung) {
    isDiskHung = isHung;
  }

  /**
   * The listener hears of each published entry about an account. It hears of the suspensions from
   * before this start too, once the replica is sure that they have not ended.
   */
  public void onAccountEntry(Consumer<Entry> listener) {
    log.map().publishedAccounts().onAccountEntry(listener);
    PrefixSearch search = new PrefixSearch(context, Space.ROUTING);
    Futures.on(
        context.loop(),
        freshness.firstCurrent().thenCompose(_ -> search.suspendedAccounts()),
        ids -> ids.stream().flatMap(id -> Stream.ofNullable(account(id))).forEach(listener));
  }

  /** The last published entry about an account, or null. */
  public @Nullable Entry account(long id) {
    return log.map().publishedAccounts().account(id);
  }

  public void start() {
    serveFeed();
    serveEdgesAndHosts();
    trimmer.start();
    recovery.start();
    Duration phase = Duration.ofNanos(context.random().nextLong(FOLLOW_PERIOD.toNanos()));
    context.loop().repeat(phase, FOLLOW_PERIOD, freshness::tick);
    context.loop().repeat(STALL, STALL, this::reviveStalledCopy);
    context.loop().repeat(STALL, STALL, shardRounds::dropWhatIsPassed);
  }

  public void describe(NodeStatus.Builder status) {
    long published = log.published().getSequence();
    status.setFeedSequence(Math.max(status.getFeedSequence(), published));
    status.addAllQuorums(log.map().fleet().quorums().all());
    status.setCountsInQuorums(log.isWhole() && !reader.isFarBehind() && voter.counts());
    if (!log.isWhole()) {
      status.addStuck(
          "the routing replica is copying the catalog, and is at entry %s of at least %s"
              .formatted(published, log.horizon().getTrimmed()));
    } else if (reader.isFarBehind()) {
      status.addStuck("the routing replica is far behind the feed, and is reading from its peers");
    } else if (!voter.remembers()) {
      status.addStuck(
          "the routing replica's disk is new or may be old, and it needs answers from more of the"
              + " other routing replicas before it counts");
    } else if (!voter.counts()) {
      status.addStuck("the routing replica has not caught up with the best of its peers yet");
    } else if (!voter.isSure()) {
      status.addStuck(
          "the routing replica has restarted along with most others, and cannot rule out old disks"
              + " until a sequencer has fed it");
    }
    inspector.describe(status);
  }

  /** If every replica has lost its log, only a control node's is left to finish a copy from. */
  private void reviveStalledCopy() {
    long published = log.published().getSequence();
    if (!log.isWhole() && published == copiedThrough) {
      for (Node control : context.topology().with(Role.CONTROL)) {
        reader.offerSequencer(control, log.horizon().getTrimmed() + 1);
      }
    }
    copiedThrough = published;
  }

  private void serveFeed() {
    FeedSource source = new FeedSource(context, log, trimmer);
    Network network = context.network();
    network.serve(FeedCalls.INQUIRE, voter::inquire);
    network.serve(FeedCalls.APPEND, this::append);
    network.listen(FeedCalls.PASS_ON, voter::takeFromPeer);
    network.serve(FeedCalls.READ, (_, read) -> source.readWithTail(read));
    network.serve(FeedCalls.EPOCH_ID, (_, position) -> source.epochIdAt(position));
    CatalogRepairer repairer = new CatalogRepairer(context, Space.ROUTING, log);
    network.listen(FeedCalls.SCRUB, (_, sample) -> repairer.compare(sample));
  }

  private CompletableFuture<Appended> append(String from, Append append) {
    return freshness
        .append(from, append)
        .thenApply(reply -> reply.toBuilder().setDiskHung(isDiskHung.getAsBoolean()).build());
  }

  private void serveEdgesAndHosts() {
    NameLookups lookups = new NameLookups(context.loop(), log.map(), hints, rounds, shardRounds);
    ShardClient shards = new ShardClient(context, new MapDirectory(log.map()));
    VacatedShards vacated = new VacatedShards(context.store());
    Listings listings =
        new Listings(context.loop(), log, rounds, shardRounds, freshness, shards, vacated);
    AccountViews accounts =
        new AccountViews(log, hints, rounds, shardRounds, freshness, new Announcer(context, log));

    HeartbeatReceiver heartbeats = new HeartbeatReceiver(context, log, inspector);
    log.onEntry(entry -> {
      vacated.onEntry(entry);
      lookups.onEntry(entry);
    });
    shardRounds.onEntry(lookups::onEntry);
    serve(RoutingCalls.LOOKUP, (_, query) -> lookups.lookup(query));
    serve(RoutingCalls.ACCOUNT, (_, query) -> accounts.account(query));
    serve(RoutingCalls.ACCOUNTS, (_, query) -> completedFuture(accounts.accounts(query)));
    serve(RoutingCalls.LIST, (_, query) -> listings.databases(query));
    serve(RoutingCalls.TARGETS, (_, query) -> new TargetListing(query).from(listings));
    serve(RoutingCalls.SHARDS, (_, query) -> listings.shardsOf(query.getAccount()));
    serve(RoutingCalls.VACATED, (_, query) -> listings.vacatedBy(query.getAccount()));
    serve(
        RoutingCalls.PLACEMENTS,
        (_, query) -> listings.placements(query).thenApply(voter::withSequencer));
    PrefixSearch search = new PrefixSearch(context, Space.ROUTING);
    serve(RoutingCalls.SEARCH_ACCOUNTS, (_, query) -> search.accounts(query));
    serve(RoutingCalls.SEARCH_DATABASES, (_, query) -> search.databases(query));
    serve(
        RoutingCalls.SHARD_FEED,
        (_, query) ->
            rounds
                .joinToLearnPublished()
                .thenCompose(_ -> ShardFeeds.ofReplica(context, log, query)));
    serve(RoutingCalls.ENTRIES, (_, query) -> completedFuture(heartbeats.entries(query)));
    serve(RoutingCalls.HEARTBEAT, (host, beat) -> completedFuture(heartbeats.receive(host, beat)));
  }

  /** A replica with no map is as good as down, so that its callers try all of the others. */
  private <Q extends MessageLite, A extends MessageLite> void serve(
      Method<Q, A> method, Network.Handler<Q, A> handler) {
    context
        .network()
        .serve(
            method,
            (from, request) -> {
              if (!log.isWhole() || log.last().getSequence() == 0 || reader.isFarBehind()) {
                throw Code.UNREACHABLE.because("the routing replica does not have the catalog yet");
              }
              return handler.handle(from, request);
            });
  }
}
