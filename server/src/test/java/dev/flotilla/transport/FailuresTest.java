package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Redirect;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FailuresTest {
  @Test
  void everyRedirectCrossesTheNetwork() {
    List<Redirect> redirects = new ArrayList<>(List.of(Redirect.Advice.values()));
    redirects.addAll(
        List.of(
            new Redirect.ToNode("a"),
            new Redirect.ToShard(1007),
            new Redirect.ToDatabase(1007, 0)));

    assertThat(
            redirects.stream()
                .map(it -> Failures.decode(Failures.encode(Code.MOVED.because("", it))).redirect()))
        .isEqualTo(redirects);
  }
}
