package dev.flotilla.shard;

import static dev.flotilla.pages.VolumeState.isBehind;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.function.BinaryOperator.minBy;

import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.CommitTime;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time by the wall clocks of a few hosts, of which any one may be wrong and any one silent. It
 * is the time that most of them agree on. Failing that, it is what agrees with the monotonic
 * clock's count since the last check, and failing that too, the whole span of their readings.
 */
public final class AgreedClock {
  public static final Duration PERIOD = Duration.ofSeconds(2);
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final long ROUNDING_MILLIS = 3;

  /** Sound clocks keep far closer than this from one check to the next. */
  private static final long SMALLEST_STEP_MILLIS = 10;

  /** A time, and the monotonic clock's reading at it. That clock's rate may be off by a fifth. */
  private record Reading(long millis, long nanos) {
    long expectedAt(long nowNanos) {
      return millis + (nowNanos - nanos) / 1_000_000;
    }

    long leastAt(long nowNanos) {
      return millis + (nowNanos - nanos) / 1_250_000;
    }

    long mostAt(long nowNanos) {
      return millis + (nowNanos - nanos) / 800_000;
    }
  }

  /**
   * What a check found, and what this node's wall clock read then.
   *
   * @param correctionMillis what that clock lacks, if it is wrong by too little to be outvoted
   */
  private record Verdict(
      Reading earliest, Reading latest, Reading own, long disputedMillis, long correctionMillis) {
    /** Whether this node's wall clock has been set since, by too little to count as a jump. */
    boolean hasStepped(long ownMillis, long nowNanos) {
      return agree(ownMillis, own.expectedAt(nowNanos))
          && (ownMillis < own.leastAt(nowNanos) - ROUNDING_MILLIS
              || ownMillis > own.mostAt(nowNanos) + ROUNDING_MILLIS);
    }

    /** Whether either that clock has been set, or the monotonic one runs at another rate. */
    boolean mayHaveStepped(long ownMillis, long nowNanos) {
      long counted = own.expectedAt(nowNanos);
      return agree(ownMillis, counted)
          && Math.abs(ownMillis - counted) > SMALLEST_STEP_MILLIS
          && !hasStepped(ownMillis, nowNanos);
    }

    long counted(long nowNanos) {
      return own.expectedAt(nowNanos) + correctionMillis;
    }

    /** A step may have made the error or ended it, so only the next check can judge it. */
    long corrected(long ownMillis, long nowNanos) {
      return hasStepped(ownMillis, nowNanos) ? counted(nowNanos) : ownMillis + correctionMillis;
    }

    boolean allows(long millis, long nowNanos) {
      return !isBehind(millis, earliest.leastAt(nowNanos))
          && !isBehind(latest.mostAt(nowNanos), millis);
    }
  }

  private final NodeContext context;
  private volatile @Nullable Verdict verdict;

  /** The check that provisional times wait for. */
  private CompletableFuture<Void> checkOfJump = completedFuture(null);

  /** The verdict that such a check has failed to replace. No more times wait while it stands. */
  private volatile @Nullable Verdict unreplaced;

  /**
   * The slowest clock that had not gone back, when most last agreed. A clock that is behind it is
   * never believed over one that is not.
   */
  private Reading reached;

  /** Since when another host's clock, which bears the verdict out, has made no jump. */
  private long steadySinceMillis = Long.MAX_VALUE;

  /** The furthest back that each host's clock has been seen, against the monotonic clock. */
  private final Map<String, Reading> slowest = new HashMap<>();

  /** The hosts whose clocks differed from most when they were last compared. */
  private final Set<String> outvoted = new HashSet<>();

  /** {@code reachedMillis} is from {@link #reachedMillis} before a restart, or 0. */
  public AgreedClock(NodeContext context, long reachedMillis) {
    this.context = context;
    this.reached = new Reading(reachedMillis, context.loop().nanoTime());
  }

  public long reachedMillis() {
    return reached.millis;
  }

  /** Until it is, {@link #now} has only this node's wall clock to go by. */
  public boolean isChecked() {
    return verdict != null;
  }

  /** Whether the last check is a period old, or this node's wall clock has jumped since. */
  public boolean isDue() {
    Verdict last = verdict;
    long now = context.loop().nanoTime();
    return last == null
        || now - last.own.nanos >= PERIOD.toNanos()
        || last.hasStepped(context.loop().wallMillis(), now)
        || !agree(context.loop().wallMillis(), last.own.expectedAt(now));
  }

  /** For any thread. */
  public CommitTime now() {
    Verdict last = verdict;
    long own = context.loop().wallMillis();
    if (last == null) {
      return CommitTime.at(own);
    }
    long now = context.loop().nanoTime();
    long earliest = last.earliest.expectedAt(now);
    long latest = last.latest.expectedAt(now);
    if (agree(own, earliest) && agree(own, latest)) {
      long corrected = last.corrected(own, now);
      if (last.mayHaveStepped(own, now) && !last.equals(unreplaced)) {
        long counted = last.counted(now);
        return new CommitTime(
            Math.min(corrected, counted),
            Math.max(corrected, counted),
            last.disputedMillis,
            /* isProvisional= */ true);
      }
      return new CommitTime(corrected, corrected, last.disputedMillis);
    }
    // A jump ahead is right if the machine has slept, which only the next check can tell.
    boolean hasJumpedAhead = isBehind(last.own.expectedAt(now), own);
    return hasJumpedAhead && own > latest
        ? new CommitTime(earliest, own, last.disputedMillis, !last.equals(unreplaced))
        : new CommitTime(earliest, latest, last.disputedMillis);
  }

  /**
   * A time from {@link #now} that is no longer provisional, which may take a check. The time that
   * was jumped over stays in doubt, unless it is under a second, or the check refutes the jump, or
   * finds a host that has counted that time, which shows that this one has slept.
   *
   * @param patience for how long the check is repeated while too few hosts answer
   */
  public CompletableFuture<CommitTime> settled(
      CommitTime time, Supplier<List<String>> hosts, Duration patience) {
    if (!time.isProvisional()) {
      return completedFuture(time);
    }
    if (checkOfJump.isDone() && now().isProvisional()) {
      Verdict before = verdict;
      long deadline = context.loop().nanoTime() + patience.toNanos();
      checkOfJump = checkUntil(deadline, hosts).thenRun(() -> unreplaced = before);
    }
    return checkOfJump.thenApply(_ -> {
      CommitTime now = now();
      long earliest =
          agree(time.earliestMillis(), time.latestMillis())
                  || isBehind(now.latestMillis(), time.latestMillis())
                  || steadySinceMillis <= time.earliestMillis()
              ? now.earliestMillis()
              : Math.min(time.earliestMillis(), now.earliestMillis());
      return new CommitTime(earliest, now.latestMillis(), now.disputedMillis());
    });
  }

  private CompletableFuture<Void> checkUntil(long deadlineNanos, Supplier<List<String>> hosts) {
    return check(hosts.get())
        .thenCompose(_ ->
            now().isProvisional() && context.loop().nanoTime() - deadlineNanos < 0
                ? Futures.delay(context.loop(), RETRY_PAUSE)
                    .thenCompose(_ -> checkUntil(deadlineNanos, hosts))
                : completedFuture(null));
  }

  /**
   * The check ends as soon as most of the hosts agree, or else when the rest have had their time.
   */
  public CompletableFuture<Void> check(List<String> hosts) {
    Check check = new Check(hosts);
    List<CompletableFuture<Void>> calls =
        hosts.stream().filter(it -> !it.equals(context.name())).map(check::ask).toList();
    Futures.all(calls).thenRun(() -> check.judge(/* isOver= */ true));
    return check.judged;
  }

  private Reading noted(String host, Reading reading) {
    slowest.merge(host, reading, minBy(comparingLong(it -> it.expectedAt(reading.nanos))));
    return reading;
  }

  public static boolean agree(long one, long other) {
    return !isBehind(one, other) && !isBehind(other, one);
  }

  private static CommitTime spanOf(List<Long> sorted) {
    return new CommitTime(sorted.getFirst(), sorted.getLast());
  }

  private final class Check {
    final CompletableFuture<Void> judged = new CompletableFuture<>();
    private final List<String> hosts;
    private final int majority;
    private final Map<String, Reading> answers = new HashMap<>();
    private final Map<String, Long> steadySince = new HashMap<>();
    private final Reading begun =
        new Reading(context.loop().wallMillis(), context.loop().nanoTime());

    /** The most by which an answer's way, and rounding, may have falsified a reading. */
    private long errorMillis;

    /** How many answers there were when most clocks last agreed. */
    private int agreedAnswers = -1;

    Check(List<String> hosts) {
      this.hosts = hosts;
      this.majority = hosts.size() / 2 + 1;
    }

    CompletableFuture<Void> ask(String host) {
      long asked = context.loop().nanoTime();
      return context
          .network()
          .call(host, FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
          .thenAccept(answer -> {
            long took = context.loop().nanoTime() - asked;
            // After a pause of this node, an answer can come before its timeout is seen.
            if (took <= TIMEOUT.toNanos()) {
              answers.put(host, noted(host, new Reading(answer.getWallMillis(), asked + took / 2)));
              errorMillis = Math.max(errorMillis, took / 2_000_000 + ROUNDING_MILLIS);
              steadySince.put(host, answer.getSteadySinceMillis());
              judge(/* isOver= */ false);
            }
          })
          .exceptionally(_ -> null);
    }

    void judge(boolean isOver) {
      long now = context.loop().nanoTime();
      Reading own = noted(context.name(), new Reading(context.loop().wallMillis(), now));
      if (isBehind(begun.expectedAt(now), own.millis)) {
        // This machine may have slept since it asked, and then nobody knows how old the answers
        // are.
        judged.complete(null);
        return;
      }
      Map<String, Long> times = new HashMap<>();
      answers.forEach((host, reading) -> times.put(host, reading.expectedAt(now)));
      if (hosts.contains(context.name())) {
        times.put(context.name(), own.millis);
      }
      List<Long> all = times.values().stream().sorted().toList();
      long least = reached.leastAt(now);
      List<Long> onward = all.stream().filter(it -> !isBehind(it, least)).toList();
      // If every clock has gone back, they had been wrong.
      List<Long> credible = onward.isEmpty() && all.size() == hosts.size() ? all : onward;
      Optional<CommitTime> agreed = agreedAmong(credible);
      if (agreed.isPresent()) {
        // The same answers, aged by a monotonic clock whose rate may be off, would only be worse.
        if (answers.size() > agreedAnswers) {
          agreedAnswers = answers.size();
          settle(agreed.get(), own, 0);
        }
        noteOutvoted(times, agreed.get());
        if (majority > 1 && isOver) {
          reached = new Reading(credible.getFirst(), now);
        }
      } else if (isOver && all.size() >= majority) {
        settle(
            credible.isEmpty()
                ? new CommitTime(all.getFirst(), least)
                : spanOfSplit(all, credible, now),
            own,
            disputedAmong(times));
      }
      if (isOver || agreed.isPresent()) {
        judged.complete(null);
      }
    }

    private void noteOutvoted(Map<String, Long> times, CommitTime agreed) {
      outvoted.removeAll(times.keySet());
      times.forEach((host, millis) -> {
        if (!agree(millis, agreed.earliestMillis()) && !agree(millis, agreed.latestMillis())) {
          outvoted.add(host);
        }
      });
    }

    /** A clock that has jumped with no third to outvote it may be the one that was put right. */
    private long disputedAmong(Map<String, Long> times) {
      List<Long> standing =
          times.entrySet().stream()
              .filter(it -> !outvoted.contains(it.getKey()))
              .map(Map.Entry::getValue)
              .sorted()
              .toList();
      return standing.isEmpty() || agree(standing.getFirst(), standing.getLast())
          ? 0
          : standing.getLast() - standing.getFirst();
    }

    private Optional<CommitTime> agreedAmong(List<Long> sorted) {
      return IntStream.rangeClosed(0, sorted.size() - majority)
          .mapToObj(first -> spanOf(sorted.subList(first, first + majority)))
          .filter(it -> agree(it.earliestMillis(), it.latestMillis()))
          .min(comparingLong(it -> it.latestMillis() - it.earliestMillis()));
    }

    /**
     * If most clocks agree on a time before {@link #reached}, either they have gone back or they
     * had been fast. That doubt stays while one of them is silent. So it is with one clock that
     * goes back to where another has been.
     */
    private CommitTime spanOfSplit(List<Long> all, List<Long> credible, long now) {
      if (agreedAmong(all).isPresent()) {
        return spanOf(all);
      }
      CommitTime steady = spanOfSteady(credible, now);
      Verdict last = verdict;
      long first = all.getFirst();
      return (last != null && last.allows(first, now)) || haveMostBeenBackAt(first, now)
          ? new CommitTime(first, steady.latestMillis())
          : steady;
    }

    private boolean haveMostBeenBackAt(long millis, long now) {
      return hosts.stream()
              .map(slowest::get)
              .filter(it -> it != null && !isBehind(millis, it.expectedAt(now)))
              .count()
          >= majority;
    }

    /** Leaves out the clocks that have jumped since the last check, unless all have. */
    private CommitTime spanOfSteady(List<Long> sorted, long now) {
      Verdict last = verdict;
      List<Long> steady =
          sorted.stream().filter(it -> last != null && last.allows(it, now)).toList();
      return spanOf(steady.isEmpty() ? sorted : steady);
    }

    private void settle(CommitTime time, Reading own, long disputedMillis) {
      steadySinceMillis =
          answers.entrySet().stream()
              .filter(it -> agree(it.getValue().expectedAt(own.nanos), time.latestMillis()))
              .mapToLong(it -> requireNonNull(steadySince.get(it.getKey())))
              .reduce(Long.MAX_VALUE, Math::min);
      verdict =
          new Verdict(
              new Reading(time.earliestMillis(), own.nanos),
              new Reading(time.latestMillis(), own.nanos),
              own,
              disputedMillis,
              correctionTo(time, own.millis, own.nanos));
    }

    private boolean isBorneOut(long millis, long nowNanos) {
      return answers.values().stream()
          .anyMatch(it -> Math.abs(it.expectedAt(nowNanos) - millis) <= errorMillis);
    }

    /** Two clocks cannot tell which of them is off, so the last correction stands between them. */
    private long correctionTo(CommitTime time, long own, long nowNanos) {
      Verdict last = verdict;
      long believed = last == null ? own : last.corrected(own, nowNanos);
      if (last != null
          && last.mayHaveStepped(own, nowNanos)
          && isBorneOut(last.counted(nowNanos), nowNanos)
          && !isBorneOut(believed, nowNanos)) {
        believed = last.counted(nowNanos);
      }
      long right = Math.clamp(believed, time.earliestMillis(), time.latestMillis());
      return agree(right, own) && Math.abs(right - own) > errorMillis ? right - own : 0;
    }
  }
}
