package dev.flotilla.edge.query;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import java.util.function.Consumer;

/**
 * Keeps an exception in an edge's code to the one pipeline that met it. That fails, none of its
 * later steps runs, and its objects are not used again.
 *
 * <p>The exception may come just after the pipeline has gone to another loop, or has even ended
 * there. So only its home, the loop where it began, decides whether it is still there to fail.
 */
public final class QueryGuard {
  private final Loop home;
  private final Consumer<Failure> breakOff;

  /** Counts the pipelines that have ended. Only its home changes it. */
  private int pipeline;

  private volatile boolean isSpoiled;
  private volatile boolean isBrokenOff;

  QueryGuard(Loop home, Consumer<Failure> breakOff) {
    this.home = home;
    this.breakOff = breakOff;
  }

  /** For the loop that has the pipeline. */
  public void run(Runnable step) {
    int current = pipeline;
    try {
      if (!isBrokenOff) {
        step.run();
      }
    } catch (RuntimeException bug) {
      onBug(current, bug);
    }
  }

  public Runnable around(Runnable step) {
    return () -> run(step);
  }

  /**
   * The three parts of {@link #run}, for the steps of every query that have arguments. A closure
   * for each would be garbage.
   */
  public int pipeline() {
    return pipeline;
  }

  boolean isBrokenOff() {
    return isBrokenOff;
  }

  /** {@code thrower} is what {@link #pipeline} gave before the step. */
  public void onBug(int thrower, RuntimeException bug) {
    String reason = Failure.contain(bug).getMessage();
    isSpoiled = true;
    home.execute(() -> {
      if (thrower == pipeline && !isBrokenOff) {
        isBrokenOff = true;
        breakOff.accept(Code.OUTCOME_UNKNOWN.because("a write may have been applied: " + reason));
      }
    });
  }

  /** The pipeline's outcome has been passed on. Call it at its home. */
  public void onEnded() {
    pipeline++;
  }

  boolean isSpoiled() {
    return isSpoiled;
  }
}
