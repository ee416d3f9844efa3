package dev.flotilla.bench.hosts;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.PrintStream;

/** Takes the steps of a run, and prints their figures. */
final class StepRunner {
  private static final int LIFECYCLES_ALONE = 200;

  private final Driver driver;
  private final Outages outages;
  private final PrintStream out;

  /** The search for the peak starts from the last rate that was offered, and outages come at it. */
  private double lastRate;

  private double peak;

  StepRunner(Driver driver, Outages outages, PrintStream out) {
    this.driver = driver;
    this.outages = outages;
    this.out = out;
    this.lastRate = driver.ownRate();
  }

  void take(Step step) throws IOException, InterruptedException {
    switch (step.kind()) {
      case RATE -> {
        lastRate = step.number();
        print("rate", driver.offer(lastRate, step.seconds()));
      }
      case SHARE_OF_PEAK -> {
        checkArgument(peak > 0, "a share of the peak needs a step that has found the peak");
        lastRate = peak * step.number() / 100;
        print(step.number() + "%", driver.offer(lastRate, step.seconds()));
      }
      case FLOOD -> out.println(Flood.measure(driver, lastRate, step.number(), step.seconds()));
      case PEAK -> {
        peak = Peak.find(lastRate, step.seconds(), this::holds);
        out.println("peak " + Math.round(peak) + "/s");
      }
      case LIFECYCLES ->
          print("lifecycles", driver.lifecyclesAlone(LIFECYCLES_ALONE, step.seconds()));
      case MEMORY -> watchMemory(step.seconds());
      case CRASH -> out.println(outages.killAll(lastRate, step.seconds()));
      case KILL -> out.println(outages.killOneHost(lastRate, step.seconds(), /* backSeconds= */ 0));
      case RETURN ->
          out.println(outages.killOneHost(lastRate, Outages.ABSENCE_SECONDS, step.seconds()));
      case PAUSE -> out.println(outages.pauseOneHost(lastRate, step.seconds()));
      case SLOW -> out.println(outages.slowOneHost(lastRate, step.seconds()));
      case UPGRADE -> out.println(outages.upgrade(lastRate));
    }
  }

  private void watchMemory(int seconds) throws IOException, InterruptedException {
    for (int done = 0; done < seconds; done += Step.MINUTE) {
      Span span = driver.offer(lastRate, Math.min(Step.MINUTE, seconds - done));
      out.println("minute " + (done / Step.MINUTE + 1) + ": " + span.figures());
      driver.memory().forEach(host -> out.println(host.figures()));
    }
  }

  private boolean holds(double rate, int seconds) throws IOException, InterruptedException {
    Span span = driver.attempt(rate, seconds);
    out.println((span.isHeld() ? "  held " : "  failed ") + span.figures());
    return span.isHeld();
  }

  private void print(String label, Span span) {
    out.println(label + " " + span.figures());
    out.println(span.threads());
  }
}
