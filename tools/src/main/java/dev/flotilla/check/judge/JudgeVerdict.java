package dev.flotilla.check.judge;

import com.google.errorprone.annotations.FormatMethod;
import java.util.ArrayList;
import java.util.List;

/** What one judge found. */
public final class JudgeVerdict {
  private static final int MAX_EXAMPLES = 8;

  private final List<String> examples = new ArrayList<>();
  private long checks;
  private long violations;

  JudgeVerdict() {}

  /** Counts a check, and describes the violation if it does not hold. */
  @FormatMethod
  void expect(boolean holds, String violation, Object... arguments) {
    checks++;
    if (!holds && ++violations <= MAX_EXAMPLES) {
      examples.add(String.format(violation, arguments));
    }
  }

  public long checks() {
    return checks;
  }

  public long violations() {
    return violations;
  }

  /** The first few violations. */
  public List<String> examples() {
    return List.copyOf(examples);
  }
}
