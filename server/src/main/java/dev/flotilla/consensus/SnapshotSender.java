package dev.flotilla.consensus;

import java.util.function.Consumer;
import java.util.concurrent.CompletableFuture;
import dev.flotilla.wire.raft.SnapshotReply;
import com.google.protobuf.ByteString;
import com.google.common.hash.Hasher;
import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.raft.Condition;
import dev.flotilla.wire.raft.SnapshotChunk;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams the state of the shards that this node leads to followers that the log cannot help. One
 * chunk of a transfer is under way at a time, and one that is lost is sent again. A new transfer, in a
 * new term or after a restart, skips what the {@link SnapshotReceiver} still has from the last.
 */
final class SnapshotSender {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotSender.class);
  private static final int MAX_TRANSFERS = 4;
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** A transfer holds one of a few places, so it waits only this long for a silent follower. */
  private static final Duration PATIENCE = Duration.ofSeconds(15);

  private record Destination(int shard, String node) {}

  private final NodeContext context;
  private final int chunkBytes;
  private final Set<Destination> busy = new HashSet<>();

  SnapshotSender(NodeContext context, Tuning tuning) {
    this.context = context;
    this.chunkBytes = tuning.chunkBytes();
  }

  /** Starts the transfers that the member's followers need, as far as there is room. */
  void serve(Member member) {
    // A leader that is not established serves too: its quorum may depend on the follower.
    if (member.raft.role() instanceof Leader leader && isBestSource(member, leader)) {
      for (Progress progress : leader.followers()) {
        if (progress.needsSnapshot()
            && busy.size() < MAX_TRANSFERS
            && busy.add(new Destination(member.shard(), progress.follower()))) {
          new Transfer(member, leader, progress.follower()).start();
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
    private final String follower;
    private final StateReader reader;
    private final boolean isLastResort;
    private final long id = context.random().nextLong();
    private long messages;
    private boolean followerHoldsMore = true;

    /** The next piece is read while the last one travels. */
    private CompletableFuture<Piece> next;

    Transfer(Member member, Leader leader, String follower) {
      this.member = member;
      this.leader = leader;
      this.follower = follower;
      this.reader = member.reader();
      this.isLastResort = member.raft.condition() == Condition.DAMAGED || member.isOnlyVoter();
      this.next = read();
    }

    void start() {
      Log log = member.raft.log;
      SnapshotChunk.Header.Builder header =
          SnapshotChunk.Header.newBuilder()
              .setTerm(member.raft.term())
              .setPosition(log.positionAt(log.applied()))
              .setMembership(log.membershipAt(log.applied()))
              .setLogBase(log.base());
      send(
          SnapshotChunk.newBuilder().setHeader(header),
          reply -> {
            followerHoldsMore = reply.getHoldsMore();
            sendNext();
          });
    }

    private CompletableFuture<Piece> read() {
      SnapshotChunk.Builder keys = SnapshotChunk.newBuilder();
      Hasher hasher = Leftovers.newHasher();
      boolean hashes = followerHoldsMore;
      return reader
          .step(
              chunkBytes,
              (key, value) -> {
                keys.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value));
                if (hashes) {
                  StateReader.hash(hasher, key, value);
                }
              })
          .thenApply(step -> new Piece(step, keys.build(), unsafeWrap(hasher.hash().asBytes())));
    }

    private void sendNext() {
      Futures.on(context.loop(), next, this::onRead);
    }

    private void onRead(Piece piece) {
      if (!isLastResort && !member.beyondRepair.containsAll(piece.step.damaged())) {
        // Passed on, the damage would outvote the last sound copy at the next scrub.
        if (member.raft.role() == leader) {
          member.markDamaged();
        }
        end();
        return;
      }
      if (!piece.step.isLast()) {
        next = read();
      }
      if (followerHoldsMore) {
        sendSummary(piece);
      } else {
        sendKeys(piece);
      }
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
            } else {
              sendNext();
            }
          });
    }

    private void sendKeys(Piece piece) {
      send(describe(piece).mergeFrom(piece.keys), _ -> sendNext());
    }

    private static SnapshotChunk.Builder describe(Piece piece) {
      return SnapshotChunk.newBuilder()
          .addAllBeyondRepair(piece.step.damaged())
          .setLast(piece.step.isLast());
    }

    private void send(SnapshotChunk.Builder chunk, Consumer<SnapshotReply> onWantsMore) {
      chunk.setShard(member.shard()).setTransfer(id).setNumber(messages++);
      call(chunk.build(), context.loop().nanoTime(), onWantsMore);
    }

    private void call(
        SnapshotChunk chunk, long firstSentNanos, Consumer<SnapshotReply> onWantsMore) {
      Futures.on(
          context.loop(),
          context.network().call(follower, PeerCalls.SNAPSHOT, chunk, CHUNK_TIMEOUT),
          reply -> {
            if (reply.getWantsMore() && member.raft.role() == leader) {
              onWantsMore.accept(reply);
            } else {
              end();
            }
          },
          _ -> {
            if (mayRepeat(chunk, firstSentNanos)) {
              context.loop().schedule(RETRY_PAUSE, () -> call(chunk, firstSentNanos, onWantsMore));
            } else {
              LOG.info("A snapshot of shard {} did not reach {}", member.shard(), follower);
              end();
            }
          });
    }

    /** A header cannot arrive twice: a late one would begin the transfer again. */
    private boolean mayRepeat(SnapshotChunk chunk, long firstSentNanos) {
      return !chunk.hasHeader()
          && member.raft.role() == leader
          && context.loop().nanoTime() - firstSentNanos < PATIENCE.toNanos();
    }

    private void end() {
      Futures.on(context.loop(), next, _ -> reader.close());
      busy.remove(new Destination(member.shard(), follower));
      if (member.raft.role() == leader) {
        leader.forget(follower);
        member.settle();
      }
    }
  }
}
