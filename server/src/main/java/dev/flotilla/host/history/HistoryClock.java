package dev.flotilla.host.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.google.protobuf.Empty;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.pages.SlowSpells;
import dev.flotilla.pages.VolumeState;
import dev.flotilla.protocol.FleetCalls;
import dev.flotilla.runtime.Futures;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.pages.SlowSpell;
import dev.flotilla.wire.placer.ClockReading;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * The time by which history expires. No one wall clock can bring it forward: each host's reading
 * follows a jump ahead only slowly, and a shard goes by the second latest of its members'.
 */
public final class HistoryClock {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A reading gains at most one part in so many on the monotonic clock. */
  private static final int SLEW_DIVISOR = 100;

  private static final Duration SAVE_PERIOD = Duration.ofSeconds(5);
  private static final byte[] KEY = "history_clock".getBytes(UTF_8);

  /** What the members of a shard have answered. */
  record Readings(List<ClockReading> answers, int members) {
    /** The two latest, the later first, with 0 for a member that is silent. */
    List<Long> latest(ToLongFunction<ClockReading> millis) {
      return Stream.concat(
              answers.stream().map(millis::applyAsLong),
              Collections.nCopies(members - answers.size(), 0L).stream())
          .collect(Comparators.greatest(2, Long::compare));
    }

    /** It is 0 if a member is silent. */
    long earliestWall() {
      return answers.size() < members
          ? 0
          : answers.stream().mapToLong(ClockReading::getWallMillis).min().orElse(0);
    }

    /**
     * The time by which history of that period expires. A host may have started with a fast clock,
     * or have dated commits by a slow one that was then put right. So what its clock has gained
     * counts only once all that came before its start, or its last jump ahead, is that old. So it
     * is with the spells that other hosts have seen.
     */
    long expiringAfter(long periodMillis, List<SlowSpell> spells) {
      long now =
          latest(it -> it.getSteadyMillis() < periodMillis ? it.getProvenMillis() : it.getMillis())
              .getLast();
      long wall = latest(ClockReading::getWallMillis).getLast();
      return Math.min(now, wall - SlowSpells.lagSince(spells, now - periodMillis, wall));
    }

    /** What most of the clocks have gained by leaps, and by when, unless that is known. */
    Optional<SlowSpell> slowSpellBeyond(List<SlowSpell> known) {
      int majority = members / 2 + 1;
      long wall = latest(ClockReading::getWallMillis).getLast();
      List<Long> leaps =
          answers.stream()
              .filter(it -> VolumeState.isBehind(it.getProvenMillis(), wall))
              .map(it -> it.getWallMillis() - it.getSteadyMillis())
              .sorted()
              .toList();
      if (leaps.size() < majority) {
        return Optional.empty();
      }
      long until = Math.min(wall, leaps.get(majority - 1));
      long lag = latest(it -> wall - it.getProvenMillis()).getLast();
      long knownLag = SlowSpells.lagSince(known, until - TIMEOUT.toMillis(), wall);
      return VolumeState.isBehind(knownLag, lag)
          ? Optional.of(SlowSpells.of(until, lag))
          : Optional.empty();
    }
  }

  private final NodeContext context;
  private final CommitClock commits;
  private double ceilingMillis;
  private double provenMillis;
  private long lastNanos;
  private long lastWallMillis;
  private long lastDatedMillis;
  private long steadySinceNanos;

  public HistoryClock(NodeContext context, CommitClock commits) {
    byte[] saved = context.store().get(Space.STORE, KEY);
    long now = context.loop().wallMillis();
    this.context = context;
    this.ceilingMillis = (double) now;
    this.provenMillis = (double) (saved == null ? now : Math.min(now, Longs.fromByteArray(saved)));
    this.commits = commits;
    this.lastWallMillis = now;
    this.lastDatedMillis = now;
    this.lastNanos = context.loop().nanoTime();
    this.steadySinceNanos = lastNanos;
  }

  public void start() {
    context.network().serve(FleetCalls.CLOCK, (_, _) -> completedFuture(read()));
    context.loop().repeat(Duration.ZERO, SAVE_PERIOD, this::save);
  }

  /** Call it about once a second, so that no jump hides in a long time between readings. */
  public void tick() {
    long now = context.loop().nanoTime();
    double elapsedMillis = (now - lastNanos) / 1e6;
    long wall = context.loop().wallMillis();
    long expected = lastWallMillis + (long) elapsedMillis;
    // Among slow members, a host whose own clock is right dates commits early too.
    long dated = Math.min(wall, commits.now().latestMillis());
    boolean hasDatingLeapt = VolumeState.isBehind(lastDatedMillis + (long) elapsedMillis, dated);
    lastNanos = now;
    lastWallMillis = wall;
    lastDatedMillis = dated;
    ceilingMillis = advanced(ceilingMillis, elapsedMillis);
    provenMillis = Math.min((double) dated, advanced(provenMillis, elapsedMillis));
    if (VolumeState.isBehind(expected, wall) || hasDatingLeapt) {
      steadySinceNanos = now;
    } else if (VolumeState.isBehind(wall, expected)) {
      save(); // Before any commit that is dated by this clock.
    }
  }

  /**
   * A time that two of the members have reached, or the only one. It is 0 if too few answer. A jump
   * that all of their wall clocks have made, as after a sleep, counts at once, up to {@code
   * longestJump}.
   */
  public CompletableFuture<Long> agreedMillis(List<String> members, Duration longestJump) {
    return ask(members)
        .thenApply(it -> {
          long slow = it.latest(ClockReading::getMillis).getLast();
          long wall = it.earliestWall();
          return wall > slow && wall - slow <= longestJump.toMillis() ? wall : slow;
        });
  }

  /** It follows no leap, and no time that the host was down, but slowly. */
  long provenMillis() {
    return read().getProvenMillis();
  }

  boolean hasBeenSteadyFor(Duration time) {
    return lastNanos - steadySinceNanos >= time.toNanos();
  }

  CompletableFuture<Readings> ask(List<String> members) {
    List<ClockReading> answers = new ArrayList<>();
    List<CompletableFuture<Void>> calls =
        members.stream()
            .map(member ->
                context
                    .network()
                    .call(member, FleetCalls.CLOCK, Empty.getDefaultInstance(), TIMEOUT)
                    .thenAccept(answers::add)
                    .exceptionally(_ -> null))
            .toList();
    return Futures.all(calls).thenApply(_ -> new Readings(answers, members.size()));
  }

  private double advanced(double millis, double elapsedMillis) {
    double behindMillis = context.loop().wallMillis() - millis - elapsedMillis;
    return millis + elapsedMillis + Math.clamp(behindMillis, 0, elapsedMillis / SLEW_DIVISOR);
  }

  private ClockReading read() {
    tick();
    return ClockReading.newBuilder()
        .setWallMillis(lastWallMillis)
        .setMillis(Math.min(lastWallMillis, (long) ceilingMillis))
        .setProvenMillis((long) provenMillis)
        .setSteadyMillis((lastNanos - steadySinceNanos) / 1_000_000)
        .build();
  }

  /** It goes to the disk with the next sync. An older one only keeps history for longer. */
  private void save() {
    byte[] millis = Longs.toByteArray((long) provenMillis);
    context.store().write(new Batch().put(Space.STORE, KEY, millis));
  }
}
