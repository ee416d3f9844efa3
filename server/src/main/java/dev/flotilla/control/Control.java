package dev.flotilla.control;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import dev.flotilla.catalog.CatalogLog;
import dev.flotilla.catalog.Trimmer;
import dev.flotilla.catalog.feed.FeedCalls;
import dev.flotilla.catalog.feed.FeedSource;
import dev.flotilla.control.commands.BirthClock;
import dev.flotilla.control.placement.Policy;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.control.sequencer.SequencerHandover;
import dev.flotilla.control.sequencer.Standby;
import dev.flotilla.control.sequencer.Takeover;
import dev.flotilla.control.store.CatalogStore;
import dev.flotilla.control.store.StoreQueue;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology.Node;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.protocol.MoveCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.protocol.OrderReceiver;
import dev.flotilla.routing.MapDirectory;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.AgreedClock;
import dev.flotilla.shard.ShardClient;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.ChangeDatabase;
import dev.flotilla.wire.control.CreateDatabase;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteDatabase;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.Drift;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.feed.FeedStatus;
import dev.flotilla.wire.feed.Horizon;
import dev.flotilla.wire.placer.FleetNodes;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control role. A node goes round these states, and any failure takes it back to the first:
 *
 * <pre>
 * {@link Standby} --> {@link Takeover} --> {@link Sequencer#open} --> {@link ActiveSequencer}
 * </pre>
 */
public final class Control {

  private static final Logger LOG = LoggerFactory.getLogger(Control.class);

  /** Creating an account is the operator's call, and shares a quota with no tenant. */
  private static final long OPERATOR = 0;

  private static final Duration RENEWAL_POLL = Duration.ofMillis(10);

  /**
   * Edges try this node until they find its successor, and a call cut off by the exit is in doubt.
   */
  private static final Duration LINGER = Duration.ofMillis(1_500);

  /** A call that was held for longer might not have the time to finish. */
  private static final Duration LONGEST_HOLD = Duration.ofSeconds(1);

  private final NodeContext context;
  private final OrderReceiver orders;
  private final CatalogLog log;
  private final Trimmer trimmer;
  private final StoreQueue store;
  private final int operationsPerSecond;
  private final Policy policy;
  private final NodeNames names;
  private final Witness witness;
  private DeleteListener deleteListener = (_, _, _) -> {};
  private @Nullable Standby standby;
  private @Nullable ActiveSequencer active;
  private @Nullable Epoch lastTerm;
  private boolean stopping;
  private Revocations revocations;

  /** Calls wait for this while the node takes over by plan. Asking again would cost round trips. */
  private CompletableFuture<Void> hold = completedFuture(null);

  public Control(NodeContext context, CatalogStore store, int operationsPerSecond, Policy policy) {
    this.policy = policy;
    this.context = context;
    this.names = new NodeNames(context);
    this.revocations = Revocations.withoutBackup(context.loop());
    this.witness = new Witness(context);
    this.orders = new OrderReceiver(context);
    this.log = new CatalogLog(context, Space.CONTROL);
    this.trimmer = new Trimmer(context.loop(), log);
    this.store = new StoreQueue(context, store, operationsPerSecond);
    this.operationsPerSecond = operationsPerSecond;
  }

  public void start() {
    serve(ControlCalls.CREATE_ACCOUNT, _ -> OPERATOR, active -> active.accounts::create);
    serveOnceBackedUp(
        ControlCalls.UPDATE_ACCOUNT, _ -> OPERATOR, active -> active.accounts::update);
    serveOnceBackedUp(
        ControlCalls.DELETE_ACCOUNT, _ -> OPERATOR, active -> active.deletions::begin);
    serve(
        ControlCalls.CREATE_GROUP, CreateGroup::getAccount, active -> active.accounts::createGroup);
    serveOnceBackedUp(
        ControlCalls.DELETE_GROUP, DeleteGroup::getAccount, active -> active.accounts::deleteGroup);
    serve(
        ControlCalls.CREATE_DATABASE,
        CreateDatabase::getAccount,
        active -> active.databases::create);
    serveOnceBackedUp(
        ControlCalls.DELETE_DATABASE,
        DeleteDatabase::getAccount,
        active -> active.databases::delete);
    serveOnceBackedUp(
        ControlCalls.CHANGE_DATABASE,
        ChangeDatabase::getAccount,
        active -> active.databases::change);
    serveOnceBackedUp(
        ControlCalls.ROTATE_GROUP, RotateGroup::getAccount, active -> active.accounts::rotateGroup);
    serve(MoveCalls.START, _ -> OPERATOR, active -> active.moves::start);
    serve(MoveCalls.WATCH, _ -> OPERATOR, active -> active.moves::watch);
    context.network().serve(MoveCalls.END, (_, report) -> active().moves.onReport(report));
    orders.serve(
        FleetCalls.OVERRIDE, (order, validity) -> active().placer.overrides.order(order, validity));
    orders.serve(
        FleetCalls.REHOME,
        (order, validity) -> active().placer.lostRegions.rehome(order, validity));
    context.network().serve(BackupCalls.FEED, (_, query) -> active().placer.overrides.feed(query));
    serve(
        FleetCalls.FINALIZE,
        _ -> OPERATOR,
        active -> (request, _) -> active.placer.finalizer.order(request));
    serve(FleetCalls.PUT_NODE, _ -> OPERATOR, active -> active.placer.nodes::put);
    serve(FleetCalls.REMOVE_NODE, _ -> OPERATOR, active -> active.placer.nodes::remove);
    serve(
        ControlCalls.CREATE_API_TOKEN,
        ApiTokenName::getAccount,
        active -> active.accounts::createToken);
    serveOnceBackedUp(
        ControlCalls.REVOKE_API_TOKEN,
        ApiTokenName::getAccount,
        active -> active.accounts::revokeToken);
    context.network().serve(FleetCalls.NODES, (_, _) -> nodes());
    context.network().serve(FleetCalls.WITNESSED_NODES, (_, _) -> names.witnessed());
    context.network().serve(FleetCalls.KNOWN_NODES, (_, _) -> names.all());
    context.network().serve(ControlCalls.REPAIR, (_, drift) -> repair(drift));
    FeedSource source = new FeedSource(context, log, trimmer);
    context.network().serve(FeedCalls.READ_SEQUENCER, (_, read) -> source.readPublished(read));
    context.network().serve(FeedCalls.RENEW, (_, inquiry) -> renew(inquiry.getFence()));
    context.network().serve(FeedCalls.SUCCEED, this::succeed);

    trimmer.start();
    witness.start();
    standBy();
  }

  /** See {@link Revocations}. */
  public void backUpRevocationsWith(Function<Duration, CompletableFuture<Boolean>> backUp) {
    revocations = new Revocations(context.loop(), backUp);
    trimmer.keepForBackup();
  }

  public void onOwnDelete(DeleteListener listener) {
    this.deleteListener = listener;
  }

  /** Where the shards are, by this node's own copy of the catalog. */
  public ShardClient.Directory directory() {
    return new MapDirectory(log.map());
  }

  /** Makes way for a standby, so that a planned stop goes unseen, and never takes over again. */
  public CompletableFuture<Void> handOver() {
    stopping = true;
    if (standby != null && !standby.sequencer().isEmpty()) {
      return completedFuture(null);
    }
    List<String> others =
        context.topology().active(Role.CONTROL).stream()
            .map(Node::name)
            .filter(node -> !node.equals(context.name()))
            .toList();
    CompletableFuture<?> answered =
        active == null ? completedFuture(null) : active.admission.close();
    return answered
        .thenApply(_ -> endTerm())
        .thenCompose(ended -> SequencerHandover.askInTurn(context.network(), others, ended))
        .thenCompose(_ -> Futures.delay(context.loop(), LINGER));
  }

  /** Gives what a successor is to be told. */
  private FeedStatus endTerm() {
    FeedStatus ended =
        activeEpoch().map(SequencerHandover::endOf).orElse(FeedStatus.getDefaultInstance());
    if (lastTerm != null) {
      lastTerm.end(Code.NOT_LEADER.because("this node is stopping"));
    }
    return ended;
  }

  /** Present while this node is the active sequencer. */
  public Optional<Epoch> activeEpoch() {
    return active == null ? Optional.empty() : Optional.ofNullable(lastTerm);
  }

  /** The active sequencer's comparison of the hosts' clocks. */
  public AgreedClock clock() {
    return active().births.agreed();
  }

  /** See {@link Sequencer#confirmLeadership}. It never completes if the epoch ends first. */
  public CompletableFuture<Void> confirmLeadership() {
    return active().sequencer.confirmLeadership();
  }

  public void describe(NodeStatus.Builder status) {
    if (active != null) {
      status.setFeedSequence(log.published().getSequence()).setCanSequence(true);
      active.describe(status);
    } else if (standby == null) {
      status.addStuck(
          "this node is becoming the sequencer, and is bringing its log, the sites and the central"
              + " store into agreement");
    } else if (!standby.unreadiness().isEmpty()) {
      status.addStuck("this node cannot become the sequencer: " + standby.unreadiness());
    } else {
      status.setCanSequence(true);
    }
  }

  private void standBy() {
    // Callers have been told that entries which never reached the store will not be applied.
    log.dropTail();
    active = null;
    standby = new Standby(context, log, store, names::onSequencer, this::takeOver);
    standby.start();
  }

  private CompletableFuture<Empty> succeed(String predecessor, FeedStatus ended) {
    boolean unready =
        standby != null && !standby.unreadiness().isEmpty() && !predecessor.equals(context.name());
    if (stopping || unready) {
      throw Code.UNAVAILABLE.because("this node cannot take over now");
    }
    if (standby != null) {
      standby.succeed(predecessor, ended);
      if (hold.isDone() && ended.getPromised() != 0) {
        hold = Futures.delay(context.loop(), LONGEST_HOLD);
      }
    }
    return completedFuture(Empty.getDefaultInstance());
  }

  private void takeOver(long number) {
    if (stopping) {
      return;
    }
    standby = null;
    Epoch epoch = new Epoch(context, log, trimmer, store, orders.clock(), number);
    lastTerm = epoch;
    epoch.onEnd(reason -> {
      LOG.info("No longer the sequencer of epoch {}: {}", number, reason.getMessage());
      standBy();
    });
    new Takeover(epoch, storeHorizon -> open(epoch, storeHorizon)).start();
  }

  private void open(Epoch epoch, Horizon storeHorizon) {
    Sequencer sequencer = new Sequencer(epoch, witness);
    // The first create needs both, so their round trips overlap.
    BirthClock births = new BirthClock(epoch);
    births.start();
    sequencer.open(() -> {
      LOG.info("Now the sequencer of epoch {}", epoch.number);
      names.onInOffice();
      active =
          new ActiveSequencer(
              epoch, sequencer, births, operationsPerSecond, policy, witness::observedCommit);
      active.start(storeHorizon, deleteListener);
      hold.complete(null);
    });
  }

  /** Moves on to a later epoch by itself, which costs its callers less than being fenced. */
  private CompletableFuture<Empty> renew(long fence) {
    return Futures.poll(context.loop(), RENEWAL_POLL, FeedCalls.RENEWAL, () -> moveOnTo(fence))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /**
   * Whether this node is the sequencer at {@code fence} or later. If earlier, it ends that epoch.
   */
  private boolean moveOnTo(long fence) {
    if (active != null && active.epoch() < fence) {
      active.handover.handOver(
          context.name(), "a routing replica needs a new epoch to count again");
    }
    return active != null && active.epoch() >= fence;
  }

  private <Q extends MessageLite, A extends MessageLite> void serve(
      OrderMethod<Q, A> method,
      ToLongFunction<Q> account,
      Function<ActiveSequencer, BiConsumer<AdmittedCall<A>, Q>> decision) {
    serve(method, account, decision, /* awaitsBackup= */ false);
  }

  /** See {@link Revocations}. */
  private <Q extends MessageLite, A extends MessageLite> void serveOnceBackedUp(
      OrderMethod<Q, A> method,
      ToLongFunction<Q> account,
      Function<ActiveSequencer, BiConsumer<AdmittedCall<A>, Q>> decision) {
    serve(method, account, decision, /* awaitsBackup= */ true);
  }

  private <Q extends MessageLite, A extends MessageLite> void serve(
      OrderMethod<Q, A> method,
      ToLongFunction<Q> account,
      Function<ActiveSequencer, BiConsumer<AdmittedCall<A>, Q>> decision,
      boolean awaitsBackup) {
    orders.serve(
        method,
        (call, validity) ->
            hold.thenCompose(_ -> {
              ActiveSequencer current = active();
              BiConsumer<AdmittedCall<A>, Q> decide = decision.apply(current);
              CompletableFuture<A> answer =
                  current.admission.admit(
                      account.applyAsLong(call), validity, request -> decide.accept(request, call));
              return awaitsBackup
                  ? current.admission.keepOpenFor(revocations.onceBackedUp(answer))
                  : answer;
            }));
  }

  private CompletableFuture<Empty> repair(Drift drift) {
    active().repairs.mend(drift);
    return completedFuture(Empty.getDefaultInstance());
  }

  /** A standby's roster may be behind. */
  private CompletableFuture<FleetNodes> nodes() {
    var _ = active();
    return names.all();
  }

  private ActiveSequencer active() {
    if (active == null) {
      throw notInOffice();
    }
    return active;
  }

  /** The obstacle itself is for operators: it can name the store's address. */
  private Failure notInOffice() {
    if (standby != null && !standby.obstacle().isEmpty()) {
      return Code.NOT_READY.because("the central region cannot take changes now");
    }
    String sequencer = standby == null ? "" : standby.sequencer();
    return Failure.notLeader("this node is not the sequencer", sequencer);
  }
}
