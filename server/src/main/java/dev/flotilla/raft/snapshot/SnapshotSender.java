package dev.flotilla.raft.snapshot;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.hash.Hasher;
import com.google.protobuf.ByteString;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Progress;
import dev.flotilla.raft.core.Timing;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.driver.PeerCalls;
import dev.flotilla.raft.driver.StateReader;
import dev.flotilla.raft.log.Log;
import dev.flotilla.raft.log.Memberships;
import dev.flotilla.runtime.Futures;
import dev.flotilla.runtime.Window;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.LogStart;
import dev.flotilla.wire.raft.SnapshotChunk;
import dev.flotilla.wire.raft.SnapshotReply;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams the state of the shards that this node leads to followers that the log cannot help. A few
 * chunks of a transfer are under way at a time, and one that is lost is sent again. A new transfer,
 * in a new term or after a restart, skips what the {@link SnapshotReceiver} still has from the
 * last.
 */
public final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int MAX_TRANSFERS = 4;
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  /** A chunk's answer takes a round trip, a sync, and several turns of two busy loops. */
  private static final int LEAST_WINDOW_CHUNKS = 4;

  /** A transfer holds one of a few places, so it waits only this long for a silent follower. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private record Destination(int shard, String node) {}

  private final NodeContext context;
  private final int chunkBytes;
  private final Window.Budget windows;
  private final Set<Destination> busy = new HashSet<>();

  public SnapshotSender(NodeContext context, Tuning tuning) {
    this.context = context;
    this.chunkBytes = tuning.chunkBytes();
    this.windows = new Window.Budget(context.loop(), LEAST_WINDOW_CHUNKS);
  }

  /** Starts the transfers that the member's followers need, as far as there is room. */
  public void serve(Member member) {
    // A leader that is not established serves too: its quorum may depend on the follower.
    if (member.raft.role() instanceof Leader leader && isBestSource(member, leader)) {
      for (Progress progress : leader.followers()) {
        if (leader.isDueSnapshot(progress)
            && busy.size() < MAX_TRANSFERS
            && busy.add(new Destination(member.shard(), progress.follower()))) {
          new Transfer(member, leader, progress).start();
        }
      }
    }
  }

  /** A damaged copy is passed on only when nobody has a better one. */
  private static boolean isBestSource(Member member, Leader leader) {
    Condition condition = member.raft.condition();
    return condition == Condition.SOUND
        || (condition == Condition.DAMAGED
            && leader.followers().stream().allMatch(Progress::needsSnapshot));
  }

  /** One step's keys, and their hash if the follower may have them already. */
  private record Piece(StateReader.Step step, SnapshotChunk keys, ByteString sha256) {}

  private final class Transfer {
    private final Member member;
    private final Leader leader;
    private final Progress progress;
    private final String follower;
    private final StateReader reader;
    private final long index;
    private final boolean isForVoter;
    private final boolean isLastResort;
    private final long id = context.random().nextLong();
    private final Window window = windows.open();
    private long messages;
    private int unanswered;
    private boolean followerHoldsMore = true;
    private boolean ended;
    private int backupTicks;

    /** This piece has been read, and waits for room in the window. */
    private @Nullable Piece waiting;

    private CompletableFuture<Piece> reading = new CompletableFuture<>();

    Transfer(Member member, Leader leader, Progress progress) {
      this.member = member;
      this.leader = leader;
      this.progress = progress;
      this.follower = progress.follower();
      this.reader = member.reader();
      this.index = member.raft.log.applied();
      this.isForVoter = Memberships.isVoter(member.raft.log.membershipAt(index), follower);
      this.isLastResort = member.raft.condition() == Condition.DAMAGED || member.isOnlyVoter();
    }

    void start() {
      Log log = member.raft.log;
      SnapshotChunk.Header.Builder header =
          SnapshotChunk.Header.newBuilder()
              .setTerm(member.raft.term())
              .setPosition(log.positionAt(log.applied()))
              .setMembership(log.membershipAt(log.applied()))
              .setLogBase(log.base())
              .setReplacesLog(leader.mayReplaceLog(progress))
              .setBytes(SnapshotRoom.stateBytes(context.store(), member.shard()))
              .addAllSources(member.raft.lineage().nodes());
      send(
          SnapshotChunk.newBuilder().setHeader(header),
          reply -> followerHoldsMore = reply.getHoldsMore());
      read();
    }

    private void read() {
      SnapshotChunk.Builder keys = SnapshotChunk.newBuilder();
      Hasher hasher = Leftovers.newHasher();
      boolean hashes = followerHoldsMore;
      reading =
          reader
              .step(
                  chunkBytes,
                  (key, value) -> {
                    keys.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
                    if (hashes) {
                      StateReader.hash(hasher, key, value);
                    }
                  })
              .thenApply(
                  step -> new Piece(step, keys.build(), unsafeWrap(hasher.hash().asBytes())));
      Futures.on(context.loop(), reading, this::onRead);
    }

    private void onRead(Piece piece) {
      if (ended) {
        return;
      }
      if (!isLastResort && !member.beyondRepair.containsAll(piece.step.damaged())) {
        // Passed on, the damage would outvote the last sound copy at the next scrub.
        if (member.raft.role() == leader) {
          member.markDamaged();
        }
        end();
        return;
      }
      waiting = piece;
      advance();
    }

    /** What follows a summary depends on its answer, and the last chunk vouches for all others. */
    private void advance() {
      Piece piece = waiting;
      if (piece == null
          || ((followerHoldsMore || piece.step.isLast()) ? unanswered > 0 : window.room() == 0)) {
        return;
      }
      if (piece.step.isLast() && awaitsBackup()) {
        backupTicks++;
        progress.onStored();
        context.loop().schedule(Timing.TICK, this::advanceOrEnd);
        return;
      }
      waiting = null;
      if (!piece.step.isLast()) {
        read();
      }
      if (followerHoldsMore) {
        sendSummary(piece);
      } else {
        sendKeys(piece);
      }
    }

    private void advanceOrEnd() {
      if (isCurrent()) {
        advance();
      } else {
        end();
      }
    }

    /** A voter with no room for the log that the backup lacks would leave a gap, if elected. */
    private boolean awaitsBackup() {
      return backupTicks < Timing.BACKUP_TICKS
          && owesBackup()
          && !progress.takesLogAfter(leader.keptForBackup());
    }

    /**
     * A voter may be elected at once, and the backup must then go on from its log. A learner waits
     * for its vote instead.
     */
    private boolean owesBackup() {
      return isForVoter && isCurrent() && leader.keptForBackup() < index;
    }

    private void sendSummary(Piece piece) {
      SnapshotChunk.Summary.Builder summary =
          SnapshotChunk.Summary.newBuilder()
              .setFrom(piece.step.from())
              .setUntil(piece.step.until())
              .setSha256(piece.sha256);
      send(
          describe(piece).setSummary(summary),
          reply -> {
            followerHoldsMore = reply.getHoldsMore();
            if (reply.getWantsKeys()) {
              sendKeys(piece);
            }
          });
    }

    private void sendKeys(Piece piece) {
      CompletableFuture<SnapshotReply> taken = new CompletableFuture<>();
      window.add(1, taken).thenRun(() -> window.release(1));
      send(describe(piece).mergeFrom(piece.keys), taken::complete);
    }

    private SnapshotChunk.Builder describe(Piece piece) {
      SnapshotChunk.Builder chunk =
          SnapshotChunk.newBuilder()
              .addAllBeyondRepair(piece.step.damaged())
              .setLast(piece.step.isLast());
      long end = leader.keptForBackup();
      if (chunk.getLast() && owesBackup() && progress.takesLogAfter(end)) {
        Log log = member.raft.log;
        chunk.setBackupEnd(
            LogStart.newBuilder()
                .setBase(log.positionAt(end))
                .setMembership(log.membershipAt(end)));
      }
      return chunk;
    }

    private void send(SnapshotChunk.Builder chunk, Consumer<SnapshotReply> onWantsMore) {
      chunk.setShard(member.shard()).setTransfer(id).setNumber(messages++);
      unanswered++;
      call(chunk.build(), context.loop().nanoTime(), onWantsMore);
    }

    private void call(
        SnapshotChunk chunk, long firstSentNanos, Consumer<SnapshotReply> onWantsMore) {
      Futures.on(
          context.loop(),
          context.network().call(follower, PeerCalls.SNAPSHOT, chunk, CHUNK_TIMEOUT),
          reply -> {
            unanswered--;
            if (!chunk.hasHeader() && reply.getWantsMore()) {
              leader.onChunkTaken(follower);
            }
            if (reply.getNoRoom()) {
              progress.onNoRoomForSnapshot();
            }
            if (reply.getWantsMore() && isCurrent()) {
              onWantsMore.accept(reply);
              advance();
            } else {
              end();
            }
          },
          _ -> {
            if (mayRepeat(chunk, firstSentNanos)) {
              context.loop().schedule(RETRY_PAUSE, () -> call(chunk, firstSentNanos, onWantsMore));
            } else if (!ended) {
              LOG.info("A snapshot of shard {} did not reach {}", member.shard(), follower);
              end();
            }
          });
    }

    /** A header cannot arrive twice: a late one would begin the transfer again. */
    private boolean mayRepeat(SnapshotChunk chunk, long firstSentNanos) {
      return !chunk.hasHeader()
          && isCurrent()
          && context.loop().nanoTime() - firstSentNanos < PATIENCE.toNanos();
    }

    private boolean isCurrent() {
      return !ended && member.raft.role() == leader;
    }

    private void end() {
      if (ended) {
        return;
      }
      ended = true;
      window.releaseAll();
      Futures.on(context.loop(), reading, _ -> reader.close());
      busy.remove(new Destination(member.shard(), follower));
      if (member.raft.role() == leader) {
        leader.forget(follower);
        member.settle();
      }
    }
  }
}
