package dev.flotilla.host.region;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Maps;
import com.google.protobuf.MessageLite;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.leader.ShardLeader;
import dev.flotilla.protocol.ReadCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.transport.Method;
import dev.flotilla.wire.catalog.NodeRecord;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.OutpostRecord;
import dev.flotilla.wire.order.Moment;
import dev.flotilla.wire.read.Notice;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The two or three hosts that answer one database's reads in one far region, as their leader sees
 * them.
 */
final class Outpost {
  /** The database. */
  interface Listener {
    /** The hosts have leases to be told of. */
    void onNoticeDue();

    /** {@link #hasHeard} may have turned true, or the outpost has ended. */
    void onProgress();
  }

  /** An outpost goes through these states in this order, and may leave any out but the last. */
  private enum State {
    /** No host has had a lease, so nothing waits for it. Two hosts must answer. */
    CALLING,
    /**
     * The outpost's record is on the way through the log, so that later leaders will know of it.
     */
    RECORDING,
    /** Each commit waits until all hosts but one have heard of it. */
    SERVING,
    /**
     * Commits wait until all hosts but one have given up their leases, or until those have run out.
     */
    CLOSING,
    ENDED
  }

  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A host that has not answered for this long is worth replacing. */
  private static final long LOST_NANOS = Duration.ofSeconds(10).toNanos();

  private final class Host {
    final String name;
    long announced;
    long answeredNanos = context.loop().nanoTime();
    boolean hasFailed;
    boolean hasWithdrawn;

    /** The host's last answer. */
    Moment clock = Moment.getDefaultInstance();

    Moment leaseStart = Moment.getDefaultInstance();

    Host(String name) {
      this.name = name;
    }

    boolean canServe() {
      return !hasFailed && clock.getClock() != 0;
    }
  }

  final OutpostRecord record;
  final RegionalPlans plans;

  private final NodeContext context;
  private final ShardLeader leader;
  private final Listener listener;
  private final LastLeases lastLeases;
  private final List<Host> hosts;
  private State state = State.CALLING;
  private boolean wasDropped;

  Outpost(RegionTerm term, OutpostRecord record, Listener listener) {
    this.context = term.context();
    this.leader = term.leader();
    this.record = record;
    this.listener = listener;
    this.plans = new RegionalPlans(context, record);
    this.lastLeases = term.lastLeases();
    this.hosts = record.getHostsList().stream().map(Host::new).toList();
  }

  /** Whether it cannot serve a read that misses one of the first {@code announced} commits. */
  boolean hasHeard(long announced) {
    return switch (state) {
      case CALLING, RECORDING, ENDED -> true;
      case SERVING, CLOSING -> !isTrueOfTwo(host -> host.announced < announced);
    };
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  /** Whether it ended because its leases ran out. */
  boolean wasDropped() {
    return wasDropped;
  }

  List<String> lostHosts() {
    long now = context.loop().nanoTime();
    return namesOf(
        host -> now - host.answeredNanos > LOST_NANOS || !context.topology().isActive(host.name));
  }

  void send(Notice common) {
    if (state == State.CLOSING || state == State.ENDED) {
      return;
    }
    for (Host host : hosts) {
      Notice notice =
          common.toBuilder()
              .setOutpost(record.getId())
              .addAllHosts(record.getHostsList())
              .setLeaseStart(host.leaseStart)
              .build();
      call(host, ReadCalls.NOTIFY, notice, clock -> onAnswer(host, common.getAnnounced(), clock));
    }
  }

  void tick() {
    switch (state) {
      case CALLING, RECORDING -> listener.onNoticeDue();
      case SERVING -> renewLeases();
      case CLOSING -> askToWithdraw();
      case ENDED -> {}
    }
    plans.tick();
  }

  /** For the outpost of an earlier leader, which the log names. */
  void closeAsInherited() {
    state = State.SERVING;
    close();
  }

  void close() {
    switch (state) {
      case CALLING, RECORDING -> end();
      case SERVING -> {
        state = State.CLOSING;
        plans.end();
        askToWithdraw();
        after(lastLeases.outwait(record), _ -> drop());
      }
      case CLOSING, ENDED -> {}
    }
  }

  private void onAnswer(Host host, long announced, Moment clock) {
    boolean isNew = clock.getClock() != host.clock.getClock();
    host.announced = Math.max(host.announced, announced);
    host.answeredNanos = context.loop().nanoTime();
    host.hasFailed = false;
    host.clock = clock;
    if (state == State.CALLING && isTrueOfTwo(Host::canServe)) {
      state = State.RECORDING;
      after(
          leader.propose(DataCommand.newBuilder().setAddOutpost(record)),
          _ -> {
            state = State.SERVING;
            renewLeases();
          });
    } else if (state == State.SERVING && isNew) {
      renewLeases();
    }
    listener.onProgress();
  }

  private void onFailure(Host host) {
    host.hasFailed = true;
    if (state == State.SERVING && !leader.hasEnded() && isTrueOfTwo(it -> it.hasFailed)) {
      close();
      leader.propose(DataCommand.newBuilder().setSilentOutpost(record));
    }
  }

  /**
   * The clocks were read before the round, so these leases began before any later leader's term.
   */
  private void renewLeases() {
    Map<Host, Moment> clocks = Maps.toMap(hosts, host -> host.clock);
    after(
        leader.confirmLeadership(),
        _ -> {
          if (state == State.SERVING) {
            clocks.forEach((host, clock) -> host.leaseStart = clock);
            plans.setHosts(namesOf(Host::canServe));
            listener.onNoticeDue();
          }
        });
  }

  private void askToWithdraw() {
    for (Host host : hosts) {
      call(
          host,
          ReadCalls.WITHDRAW,
          record.getRoute(),
          _ -> {
            host.hasWithdrawn = true;
            if (!isTrueOfTwo(it -> !it.hasWithdrawn)) {
              end();
            }
          });
    }
  }

  private void drop() {
    wasDropped = true;
    context.metrics().counter(LeaseWait.DROPPED).increment();
    end();
  }

  private void end() {
    if (state != State.CALLING) {
      leader.propose(DataCommand.newBuilder().setRemoveOutpost(record));
    }
    state = State.ENDED;
    listener.onProgress();
  }

  /** Two hosts can serve a read, and one cannot. */
  private boolean isTrueOfTwo(Predicate<Host> test) {
    return hosts.stream().filter(test).count() >= 2;
  }

  private List<String> namesOf(Predicate<Host> which) {
    return hosts.stream().filter(which).map(host -> host.name).toList();
  }

  private <Q extends MessageLite, A extends MessageLite> void call(
      Host host, Method<Q, A> method, Q request, Consumer<A> next) {
    // A record from a backup may name the nodes of another fleet.
    CompletableFuture<A> answer =
        context.topology().state(host.name) == NodeRecord.State.REMOVED
            ? failedFuture(Code.UNREACHABLE.because(host.name + " has left the fleet"))
            : context.network().call(host.name, method, request, TIMEOUT);
    after(answer, next);
    Futures.on(context.loop(), answer, _ -> {}, _ -> onFailure(host));
  }

  /** Goes on after a step that succeeds, unless the outpost or the term has ended. */
  private <T> void after(CompletableFuture<T> step, Consumer<T> next) {
    Futures.on(
        context.loop(),
        step,
        result -> {
          if (!hasEnded() && !leader.hasEnded()) {
            next.accept(result);
          }
        },
        _ -> {});
  }
}
