package dev.flotilla.host.leader;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.host.state.ShardState;
import dev.flotilla.object.DatabaseObject;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.raft.driver.Replica;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Futures;
import dev.flotilla.shard.Shard;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a data shard's leader, as its {@link LeaderFeature}s see it. It belongs to the loop.
 * A database is named by the sequence number of its create.
 */
public final class ShardLeader {
  private static final Logger LOG = LoggerFactory.getLogger(ShardLeader.class);

  /** What a term needs of the packages above it. */
  public interface Hooks {
    DateLog.Clock clock();

    CompletableFuture<CommitTime> settled(CommitTime time);

    /** Calls {@code log} once no read region can serve a read that would miss the part. */
    CompletableFuture<Void> announce(
        CommitEntry part, Function<ByteString, CompletableFuture<Void>> log);

    /** Throws if the database is in quarantine. */
    void checkQuarantine(Route route);

    /** Discards this node's copy of the shard, and fetches it again from a peer. */
    void rebuild();
  }

  private final NodeContext context;
  private final Shard shard;
  private final ShardState state;
  private final ObjectDirectory objects;
  private final DatabaseGate gate;
  private final Restrictions restrictions;
  private final Hooks hooks;
  private final DateLog dates;
  private final Unstaging unstaging;
  private boolean ended;

  /** For {@code markedNanos}, see {@link DateLog}. */
  public ShardLeader(
      NodeContext context,
      Shard shard,
      ShardState state,
      ObjectDirectory objects,
      DatabaseGate gate,
      Restrictions restrictions,
      Hooks hooks,
      long markedNanos) {
    this.context = context;
    this.shard = shard;
    this.state = state;
    this.objects = objects;
    this.gate = gate;
    this.restrictions = restrictions;
    this.hooks = hooks;
    this.dates =
        new DateLog(context.loop(), state.summary(), hooks.clock(), this::logDates, markedNanos);
    this.unstaging =
        new Unstaging(state, this::hasEnded, this::propose, it -> hooks.announce(it, this::log));
  }

  public int shard() {
    return replica().shard();
  }

  /** The replica outlives the term, so log through {@link #propose} and {@link #replicate}. */
  public Replica replica() {
    return shard.replica();
  }

  public List<String> replicas() {
    return replica().members();
  }

  public ShardState state() {
    return state;
  }

  public ObjectDirectory objects() {
    return objects;
  }

  public Optional<DatabaseObject> awake(long sequence) {
    return objects.awake(sequence);
  }

  /** For a read that waits at no gate. Throws if a read would now be held back or refused. */
  public DatabaseObject openObject(Route route) {
    if (gate.isShut(route.getSequence())) {
      throw Code.UNAVAILABLE.because("the database is being moved or restored");
    }
    hooks.checkQuarantine(route);
    DatabaseObject object = objects.at(route);
    if (!object.view().isServing()) {
      // It no longer follows the commits that it has left in the log, which exports already show.
      throw Code.UNAVAILABLE.because("the database's object has stopped");
    }
    return object;
  }

  public DatabaseGate gate() {
    return gate;
  }

  public Restrictions restrictions() {
    return restrictions;
  }

  /** The time by the clocks that date commits. For any thread. */
  public CommitTime commitTime() {
    return hooks.clock().now();
  }

  /** The time to log in place of one that may be provisional. */
  public CompletableFuture<CommitTime> settled(CommitTime time) {
    return hooks.settled(time);
  }

  public DateLog dates() {
    return dates;
  }

  public CompletableFuture<Void> propose(DataCommand.Builder command) {
    return shard.propose(command.build());
  }

  /** For a command that no query waits for. It keeps its place among the others. */
  public CompletableFuture<Void> proposeUnhurried(DataCommand.Builder command) {
    return shard.proposeUnhurried(command.build());
  }

  /** Logs an entry that is already encoded. */
  public CompletableFuture<Void> replicate(ByteString entry) {
    if (!CommitEntry.isOne(entry)) {
      return log(entry);
    }
    CommitEntry commit = new CommitEntry(entry);
    dates.beforeLogging(commit);
    return unstaging.replicate(commit);
  }

  /** Ends the term, and stops its objects. */
  public void end(Failure cause) {
    ended = true;
    objects.stopAll(cause);
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Throws if this term is over, even though the node may lead again. */
  public void checkLeading() {
    if (ended) {
      throw replica().notLeader();
    }
  }

  public CompletableFuture<Void> confirmLeadership() {
    return replica().confirmLeadership();
  }

  /** Fails, but only as the true leader: one that was deposed unawares judges from old records. */
  public <T> CompletableFuture<T> refuse(Throwable refusal) {
    return confirmLeadership().thenCompose(_ -> Futures.refused(refusal));
  }

  /** Runs {@code read}, and answers once it is sure to have seen every commit. */
  public <T> CompletableFuture<T> readLatest(Supplier<T> read) {
    return shard.readLatest(read);
  }

  /**
   * Reads committed pages off the loop. They can vanish under the read, so a miss is damage only if
   * they should still be there: {@code checkKept} runs afterward, and throws if they need not be.
   */
  public <T> CompletableFuture<T> readPages(Supplier<T> read, Runnable checkKept) {
    return context
        .offload(read)
        .handle((pages, thrown) -> {
          checkLeading();
          checkKept.run();
          if (thrown == null) {
            return pages;
          }
          throw thrown.getCause() instanceof DamagedPageException damage
              ? reportDamage(damage)
              : Failure.of(thrown);
        });
  }

  /** Gives the failure for the requests that the damage keeps from being answered here. */
  public Failure reportDamage(DamagedPageException damage) {
    LOG.error("Shard {} is damaged here: {}", shard(), damage.getMessage());
    hooks.rebuild();
    // The rebuild hands the shard to another member, if there is one, and the caller finds it.
    Code code = replicas().size() > 1 ? Code.NOT_LEADER : Code.UNAVAILABLE;
    return code.because("this replica is damaged: " + damage.getMessage());
  }

  /** A later term of this node has another steady clock. */
  private void logDates(DataCommand.Builder command) {
    if (!ended) {
      propose(command);
    }
  }

  private CompletableFuture<Void> log(ByteString entry) {
    return ended ? failedFuture(replica().notLeader()) : replica().propose(entry);
  }
}
