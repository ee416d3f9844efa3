package dev.flotilla.raft.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.raft.core.DamageSources;
import dev.flotilla.raft.core.Leader;
import dev.flotilla.raft.core.Tuning;
import dev.flotilla.raft.driver.Member;
import dev.flotilla.raft.driver.PeerCalls;
import dev.flotilla.raft.driver.RaftDriver;
import dev.flotilla.runtime.Futures;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.raft.ScrubPoint;
import dev.flotilla.wire.raft.StateHash;
import dev.flotilla.wire.status.NodeStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the copies of the shards that this node leads, one shard at a time. Each voter hashes
 * its state at the same log entry, and one that disagrees with the majority is rebuilt. A majority
 * counts only if two of its copies have no {@link DamageSources} in common.
 */
public final class Scrubber {
  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);
  private static final Duration POLL = Duration.ofSeconds(1);
  private static final Duration AWAITED_POLL = Duration.ofMillis(100);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** After a scrub that took longer, routine ones rest this many times the excess, or a period. */
  private static final Duration SHORT_SCRUB = Duration.ofSeconds(10);

  private static final int REST_FACTOR = 8;

  /** A scrub that a member has given up is tried again after this share of the usual wait. */
  private static final int RETRY_SHARE = 8;

  private final NodeContext context;
  private final RaftDriver driver;
  private final long periodNanos;
  private final Map<Integer, Long> dueNanos = new HashMap<>();

  private final Map<Integer, Long> endedNanos = new HashMap<>();

  /** The sides of each shard whose copies differed, with no majority, at its last scrub. */
  private final Map<Integer, String> disputed = new TreeMap<>();

  /** By shard, when each scrub that is under way began. */
  private final Map<Integer, Long> begunNanos = new HashMap<>();

  /** Those of them that a move waited for at their start. */
  private final Set<Integer> awaited = new HashSet<>();

  private long restsUntilNanos;

  public Scrubber(NodeContext context, RaftDriver driver, Tuning tuning) {
    this.context = context;
    this.driver = driver;
    this.periodNanos = tuning.scrubPeriod().toNanos();
  }

  /**
   * Starts on a shard whose move waits for it, or else on the one that is longest overdue, so that
   * none starves when a pass takes long.
   */
  public void tick(Collection<Member> members, long now) {
    // A member's disk may have hung, so a scrub holds the others up for one period at most.
    Set<Integer> underWay = Maps.filterValues(begunNanos, it -> now - it < periodNanos).keySet();
    boolean isAnyAwaited = underWay.stream().anyMatch(awaited::contains);
    boolean holdsRoutine = !underWay.isEmpty() || now < restsUntilNanos;
    Member next = null;
    long earliest = now;
    boolean isNextAwaited = false;
    for (Member member : members) {
      Leader leader = member.leader();
      if (leader == null) {
        disputed.remove(member.shard());
        continue;
      }
      long due = dueNanos.computeIfAbsent(member.shard(), _ -> now + drawWait());
      boolean isAwaited = leader.awaitsScrub() && !disputed.containsKey(member.shard());
      if (isAwaited) {
        // The pause lets the last scrub's verdict arrive.
        Long ended = endedNanos.get(member.shard());
        due = ended == null ? now - 1 : ended + POLL.toNanos();
      }
      boolean goesFirst = isAwaited == isNextAwaited ? due < earliest : isAwaited && due < now;
      boolean busy = isAwaited ? isAnyAwaited : holdsRoutine;
      if (!busy && goesFirst && !begunNanos.containsKey(member.shard()) && isReady(member)) {
        next = member;
        isNextAwaited = isAwaited;
        earliest = due;
      }
    }
    if (next != null) {
      if (isNextAwaited) {
        awaited.add(next.shard());
      }
      begin(next, requireNonNull(next.leader()));
    }
  }

  public void describe(NodeStatus.Builder status) {
    disputed.forEach((shard, sides) ->
        status.addStuck(
            "shard %s has copies that differ, and no independent majority agrees: %s"
                .formatted(shard, sides)));
  }

  private static boolean isReady(Member member) {
    Leader leader = requireNonNull(member.leader());
    return !member.isOnlyVoter()
        && !leader.isHandingOver()
        && leader.followers().stream()
            .filter(each -> !leader.awaitsScrub() || member.members().contains(each.follower()))
            .allMatch(each -> each.fitTicks() > 0);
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
    private final Map<String, StateHash> hashes = new HashMap<>();
    private boolean hasEnded;

    Round(Member member, Leader leader, long index) {
      this.member = member;
      this.leader = leader;
      this.point = ScrubPoint.newBuilder().setShard(member.shard()).setIndex(index).build();
      this.voters = member.members();
    }

    /** Asks all voters at once, since the question also tells each one whether to hurry. */
    void collect() {
      voters.forEach(this::ask);
    }

    private void ask(String voter) {
      ScrubPoint question = point.toBuilder().setAwaited(leader.awaitsScrub()).build();
      Futures.on(
          context.loop(),
          context.network().call(voter, PeerCalls.HASH, question, TIMEOUT),
          answer -> onHash(voter, answer),
          _ -> end());
    }

    private void onHash(String voter, StateHash hash) {
      if (hasEnded || member.leader() != leader || !member.members().contains(voter)) {
        end();
      } else if (hash.getHash().isEmpty()) {
        context.loop().schedule(leader.awaitsScrub() ? AWAITED_POLL : POLL, () -> ask(voter));
      } else {
        hashes.put(voter, hash);
        if (hashes.size() == voters.size()) {
          judge();
          end();
        }
      }
    }

    private void judge() {
      context.metrics().counter("flotilla.raft.scrubs").increment();
      Collection<List<String>> sides =
          voters.stream()
              .collect(groupingBy(voter -> hashOf(voter).getHash(), LinkedHashMap::new, toList()))
              .values();
      Optional<List<String>> right = sides.stream().filter(this::prevails).findAny();
      if (right.isEmpty()) {
        String named =
            sides.stream().map(side -> String.join(" and ", side)).collect(joining(" against "));
        LOG.error("The copies of shard {} differ: {}", member.shard(), named);
        disputed.put(member.shard(), named);
        return;
      }
      disputed.remove(member.shard());
      // If a message is lost, the next scrub finds the same.
      for (String voter : voters) {
        if (!right.get().contains(voter)) {
          context.network().send(voter, PeerCalls.DIVERGED, point);
        } else if (hashOf(voter).getSourcesCount() > 0) {
          context.network().send(voter, PeerCalls.VERIFIED, point);
        }
      }
    }

    private boolean prevails(List<String> side) {
      List<DamageSources> copies =
          side.stream()
              .map(voter -> DamageSources.of(voter, hashOf(voter).getSourcesList()))
              .toList();
      return side.size() == voters.size()
          || (2 * side.size() > voters.size() && DamageSources.areAnyTwoUnrelated(copies));
    }

    private StateHash hashOf(String voter) {
      return requireNonNull(hashes.get(voter));
    }

    private void end() {
      if (hasEnded) {
        return;
      }
      hasEnded = true;
      long excessNanos =
          driver.now() - requireNonNull(begunNanos.remove(member.shard())) - SHORT_SCRUB.toNanos();
      if (!awaited.remove(member.shard()) && excessNanos > 0) {
        restsUntilNanos = driver.now() + Math.min(periodNanos, REST_FACTOR * excessNanos);
      }
      endedNanos.put(member.shard(), driver.now());
      boolean wasJudged = hashes.size() == voters.size();
      dueNanos.put(member.shard(), driver.now() + drawWait() / (wasJudged ? 1 : RETRY_SHARE));
    }
  }
}
