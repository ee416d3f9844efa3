package dev.flotilla.check.judge;

import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Operation;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Every judge's verdict on one record. */
public record Verdicts(int operations, int faults, Map<Judge, JudgeVerdict> verdicts) {
  public static Verdicts of(List<Operation> history, List<Fault> faults) {
    Evidence evidence = new Evidence(history, faults);
    Map<Judge, JudgeVerdict> verdicts = new EnumMap<>(Judge.class);
    for (Judge judge : Judge.values()) {
      verdicts.put(judge, judge.hear(evidence));
    }
    return new Verdicts(history.size(), faults.size(), verdicts);
  }

  public boolean passed() {
    return verdicts.values().stream().allMatch(verdict -> verdict.violations() == 0);
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    verdicts.forEach((judge, verdict) -> {
      text.append(
          String.format(
              Locale.ROOT, "%-25s %,11d checks  %s%n", judge, verdict.checks(), word(verdict)));
      verdict.examples().forEach(example -> text.append("    %s%n".formatted(example)));
    });
    String result = passed() ? "Passed" : "FAILED";
    return text
        + String.format(Locale.ROOT, "%s: %,d operations, %,d faults", result, operations, faults);
  }

  private static String word(JudgeVerdict verdict) {
    if (verdict.violations() > 0) {
      return String.format(Locale.ROOT, "%,d VIOLATED", verdict.violations());
    }
    return verdict.checks() == 0 ? "not exercised" : "ok";
  }
}
