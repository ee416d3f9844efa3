package dev.flotilla.consensus;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.ScrubPoint;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the copies of the shards that this node leads, one shard at a time. Each voter hashes
 * its state at the same log entry, and one that disagrees with the majority is rebuilt.
 */
final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final NodeContext context;
  private final RaftDriver driver;
  private final long periodNanos;
  private final Map<Integer, Long> dueNanos = new HashMap<>();

  /** Shards whose copies differed, with no majority, at their last scrub. */
  private final SortedSet<Integer> disputed = new TreeSet<>();

  /** By shard, when each scrub that is under way began. */
  private final Map<Integer, Long> begunNanos = new HashMap<>();

  Scrubber(NodeContext context, RaftDriver driver, Tuning tuning) {
    this.context = context;
    this.driver = driver;
    this.periodNanos = tuning.scrubPeriod().toNanos();
  }

  /** Starts on the shard that is longest overdue, so that none starves when a pass takes long. */
  void tick(Collection<Member> members, long now) {
    // A member's disk may have hung, so a scrub holds the others up for one period at most.
    boolean busy = begunNanos.values().stream().anyMatch(begun -> now - begun < periodNanos);
    Member next = null;
    long earliest = now;
    for (Member member : members) {
      if (member.leader() == null) {
        disputed.remove(member.shard());
        continue;
      }
      long due = dueNanos.computeIfAbsent(member.shard(), _ -> now + drawWait());
      if (!busy && due < earliest && !begunNanos.containsKey(member.shard()) && isReady(member)) {
        next = member;
        earliest = due;
      }
    }
    if (next != null) {
      begin(next, requireNonNull(next.leader()));
    }
  }

  void describe(NodeStatus.Builder status) {
    for (int shard : disputed) {
      status.addStuck("shard " + shard + " has copies that differ, and no majority agrees");
    }
  }

  private static boolean isReady(Member member) {
    Leader leader = requireNonNull(member.leader());
    return !member.isOnlyVoter()
        && !leader.isHandingOver()
        && leader.followers().stream().allMatch(follower -> follower.fitTicks() > 0);
  }

  private void begin(Member member, Leader leader) {
    begunNanos.put(member.shard(), driver.now());
    long index = leader.append(LogEntry.newBuilder().setScrub(Empty.getDefaultInstance()));
    driver.wake(member);
    new Round(member, leader, index).collect();
  }

  private long drawWait() {
    return context.random().nextLong(periodNanos / 2, periodNanos * 3 / 2);
  }

  private final class Round {
    private final Member member;
    private final Leader leader;
    private final ScrubPoint point;
    private final List<String> voters;
    private final Map<String, ByteString> hashes = new LinkedHashMap<>();

    Round(Member member, Leader leader, long index) {
      this.member = member;
      this.leader = leader;
      this.point = ScrubPoint.newBuilder().setShard(member.shard()).setIndex(index).build();
      this.voters = member.members();
    }

    /** Asks the voters in turn, each until it has its hash. */
    void collect() {
      String voter = voters.get(hashes.size());
      Futures.on(
          context.loop(),
          context.network().call(voter, PeerCalls.HASH, point, TIMEOUT),
          answer -> onHash(voter, answer.getHash()),
          _ -> end());
    }

    private void onHash(String voter, ByteString hash) {
      if (member.leader() != leader || !member.members().contains(voter)) {
        end();
      } else if (hash.isEmpty()) {
        context.loop().schedule(POLL, this::collect);
      } else {
        hashes.put(voter, hash);
        if (hashes.size() < voters.size()) {
          collect();
        } else {
          judge();
          end();
        }
      }
    }

    private void judge() {
      context.metrics().counter("flotilla.raft.scrubs").increment();
      Optional<ByteString> majority =
          hashes.values().stream().collect(groupingBy(hash -> hash, counting())).entrySet().stream()
              .filter(votes -> 2 * votes.getValue() > voters.size())
              .map(Map.Entry::getKey)
              .findAny();
      if (majority.isEmpty()) {
        LOG.error("The copies of shard {} differ, and no majority agrees", member.shard());
        disputed.add(member.shard());
        return;
      }
      disputed.remove(member.shard());
      hashes.forEach((voter, hash) -> {
        if (!hash.equals(majority.get())) {
          // If the message is lost, the next scrub finds the same.
          context.network().send(voter, PeerCalls.DIVERGED, point);
        }
      });
    }

    private void end() {
      begunNanos.remove(member.shard());
      dueNanos.put(member.shard(), driver.now() + drawWait());
    }
  }
}
