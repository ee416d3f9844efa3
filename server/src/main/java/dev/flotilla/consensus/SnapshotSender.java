package dev.flotilla.consensus;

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
 * chunk of a transfer is under way at a time, and one that is lost is sent again. A transfer starts
 * from nothing only in a new term, after a restart, or after a long silence.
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

  private final class Transfer {
    private final Member member;
    private final Leader leader;
    private final String follower;
    private final StateReader reader;
    private final boolean isLastResort;
    private final long id = context.random().nextLong();

    Transfer(Member member, Leader leader, String follower) {
      this.member = member;
      this.leader = leader;
      this.follower = follower;
      this.reader = member.reader();
      this.isLastResort = member.raft.condition() == Condition.DAMAGED || member.isOnlyVoter();
    }

    void start() {
      Log log = member.raft.log;
      send(
          chunk()
              .setHeader(
                  SnapshotChunk.Header.newBuilder()
                      .setTerm(member.raft.term())
                      .setPosition(log.positionAt(log.applied()))
                      .setMembership(log.membershipAt(log.applied()))
                      .setLogBase(log.base())));
    }

    private SnapshotChunk.Builder chunk() {
      return SnapshotChunk.newBuilder().setShard(member.shard()).setTransfer(id);
    }

    private void send(SnapshotChunk.Builder chunk) {
      send(chunk.build(), context.loop().nanoTime());
    }

    private void send(SnapshotChunk chunk, long firstSentNanos) {
      Futures.on(
          context.loop(),
          context.network().call(follower, PeerCalls.SNAPSHOT, chunk, CHUNK_TIMEOUT),
          reply -> {
            if (reply.getWantsMore() && member.raft.role() == leader) {
              readNext();
            } else {
              end();
            }
          },
          _ -> onLost(chunk, firstSentNanos));
    }

    /** Keys can arrive twice. A header cannot: a late one would delete what had come since. */
    private void onLost(SnapshotChunk chunk, long firstSentNanos) {
      if (!chunk.hasHeader()
          && member.raft.role() == leader
          && context.loop().nanoTime() - firstSentNanos < PATIENCE.toNanos()) {
        context.loop().schedule(RETRY_PAUSE, () -> send(chunk, firstSentNanos));
      } else {
        LOG.info("A snapshot of shard {} did not reach {}", member.shard(), follower);
        end();
      }
    }

    private void readNext() {
      SnapshotChunk.Builder chunk = chunk();
      Futures.on(
          context.loop(),
          reader.step(
              chunkBytes,
              (key, value) -> chunk.addKeys(unsafeWrap(key)).addValues(unsafeWrap(value))),
          step -> {
            if (isLastResort || member.beyondRepair.containsAll(step.damaged())) {
              send(chunk.addAllBeyondRepair(step.damaged()).setLast(step.isLast()));
            } else {
              // Passed on, the damage would outvote the last sound copy at the next scrub.
              if (member.raft.role() == leader) {
                member.markDamaged();
              }
              end();
            }
          });
    }

    private void end() {
      reader.close();
      busy.remove(new Destination(member.shard(), follower));
      if (member.raft.role() == leader) {
        leader.forget(follower);
        member.settle();
      }
    }
  }
}
