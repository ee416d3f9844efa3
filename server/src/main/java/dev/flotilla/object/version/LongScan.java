package dev.flotilla.object.version;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.flotilla.object.port.TurnRunners;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.PageReader;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Reads a stored version in order, when it is too large to be worth caching. Fetching a page costs
 * several times what SQLite then does with it, so spare cores fetch the runs that come next.
 */
final class LongScan {
  private static final int RUN_PAGES = 128;
  private static final int RUNS_AHEAD = 4;

  private final PageReader reader;
  private final Version version;

  /** Consecutive runs, from {@link #first} on. Whoever gets to one first fetches it. */
  private final List<FutureTask<Page[]>> runs = new ArrayList<>();

  private int first;

  /** How many of the runs have been taken on, by this thread or by another. */
  private int taken;

  LongScan(PageReader reader, Version version, int first) {
    this.reader = reader;
    this.version = version;
    this.first = first;
    extend();
  }

  /** Whether the page lies in the current run, or a little ahead of it. */
  boolean reaches(int number) {
    return number >= first && number < first + runs.size() * RUN_PAGES;
  }

  Page read(int number, TurnRunners.Pace pace) {
    if (number >= first + RUN_PAGES) {
      advanceTo(number);
      while (taken < runs.size() && pace.tryOnSpareCore(runs.get(taken))) {
        taken++;
      }
    }
    return await(runs.getFirst())[number - first];
  }

  private void advanceTo(int number) {
    for (; number >= first + RUN_PAGES; first += RUN_PAGES) {
      runs.removeFirst();
      taken--;
    }
    taken = Math.max(1, taken);
    extend();
  }

  private void extend() {
    while (runs.size() <= RUNS_AHEAD) {
      int start = first + runs.size() * RUN_PAGES;
      int count = Math.min(RUN_PAGES, version.pageCount + 1 - start);
      if (count <= 0) {
        return;
      }
      runs.add(new FutureTask<>(() -> reader.stream(start, count, version.number)));
    }
  }

  private static Page[] await(FutureTask<Page[]> run) {
    run.run(); // It does nothing if another thread has begun.
    try {
      return requireNonNull(Uninterruptibles.getUninterruptibly(run));
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new AssertionError(e);
    }
  }
}
