package dev.flotilla.faults;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.JsonLines;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Plays faults in episodes, each of a few that overlap. The seed fixes their kinds, order, targets
 * and lengths, though not how real processes interleave.
 */
final class Nemesis {
  private static final int EPISODES_PER_CALM = 4;

  /**
   * Long enough for recovery and counting, so that the judges of timing have something to judge.
   */
  static final Duration CALM = Duration.ofSeconds(20);

  private final Fleet fleet;
  private final SplittableRandom random;
  private final JsonLines<Fault> windows;
  private final Consumer<CleanStop> stops;

  Nemesis(Fleet fleet, long seed, JsonLines<Fault> windows, Consumer<CleanStop> stops) {
    this.fleet = fleet;
    this.random = new SplittableRandom(seed);
    this.windows = windows;
    this.stops = stops;
  }

  /** Deals the kinds like cards, so each is played once before any is played again. */
  void playAtRandom(List<Kind> kinds, int maxOverlap, Duration duration) throws Exception {
    long end = System.nanoTime() + duration.toNanos();
    Deque<Kind> deck = new ArrayDeque<>();
    for (int episodes = 1; System.nanoTime() - end < 0; episodes++) {
      List<Kind> episode = new ArrayList<>();
      for (int i = random.nextInt(maxOverlap); i >= 0; i--) {
        if (deck.isEmpty()) {
          List<Kind> shuffled = new ArrayList<>(kinds);
          Collections.shuffle(shuffled, random);
          deck.addAll(shuffled);
        }
        episode.add(deck.removeFirst());
      }
      play(episode);
      Thread.sleep(
          episodes % EPISODES_PER_CALM == 0 ? CALM : Duration.ofMillis(random.nextInt(4_000)));
    }
  }

  /** Returns once all the faults are undone, and throws if the fleet did not come through them. */
  void play(List<Kind> episode) throws Exception {
    List<Callable<Void>> faults = new ArrayList<>();
    for (Kind kind : episode) {
      Stage stage = new Stage(fleet, random.split(), windows, stops);
      faults.add(() -> {
        stage.linger(0, episode.size());
        kind.play(stage);
        return null;
      });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Void> fault : threads.invokeAll(faults)) {
        fault.get();
      }
    } catch (ExecutionException e) {
      throw new IOException(episode + ": " + e.getCause().getMessage(), e.getCause());
    }
    for (Machine machine : fleet.machines(each -> !each.isRunning())) {
      throw new IOException(machine + " has stopped by itself; see " + machine.log());
    }
    for (Machine machine : fleet.machines()) {
      if (machine.disk().lostSoundStore()) {
        throw new IOException(machine + " took its store for corrupt; see " + machine.log());
      }
    }
  }
}
