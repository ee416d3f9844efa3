package dev.flotilla.edge.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.auth.KeySet;
import dev.flotilla.edge.JwksOrigins.Place;
import dev.flotilla.fleet.Role;
import dev.flotilla.fleet.Topology;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.sim.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProviderKeysTest {
  private static final Place PLACE = new Place("id.test", 443, true, "/", false);

  private final World world =
      new World(
          1, new Topology(List.of(new Topology.Node("edge", "site", "region", Set.of(Role.EDGE)))));
  private Loop loop;
  private ProviderKeys keys;

  /** The id of the provider's one key, or empty while it is down. */
  private String published = "first";

  private int fetches;

  @BeforeEach
  void start() {
    world.boot(_ -> {});
    loop = world.context("edge").loop();
    keys = new ProviderKeys(loop, _ -> fetch());
    world.await(get("first"));
  }

  @Test
  void aNewKeyIsFoundButUnknownOnesCauseOneFetchIn30Seconds() {
    published = "second";
    for (int second = 0; second < 29; second++) {
      assertThat(world.await(get("second")).has("second")).isFalse();
      world.runFor(Duration.ofSeconds(1));
    }
    world.runFor(Duration.ofSeconds(2));

    assertThat(world.await(get("second")).has("second")).isTrue();
    assertThat(fetches).isEqualTo(2);
  }

  @Test
  void aWithdrawnKeyGoesAfterTenMinutes() {
    published = "second";
    world.runFor(Duration.ofMinutes(9));
    assertThat(world.await(get("first")).has("first")).isTrue();

    world.runFor(Duration.ofMinutes(1));
    assertThat(world.await(get("first")).has("first")).isFalse();
  }

  @Test
  void whileTheProviderIsDownItsKeysLastAnHourAndAnUnknownOneIsNoVerdict() {
    published = "";
    world.runFor(Duration.ofMinutes(59));
    assertThat(world.await(get("first")).has("first")).isTrue();
    assertThat(world.awaitFailure(get("second")).code()).isEqualTo(Code.UNAVAILABLE);

    world.runFor(Duration.ofMinutes(1));
    assertThat(world.awaitFailure(get("first")).code()).isEqualTo(Code.UNAVAILABLE);
  }

  private CompletableFuture<KeySet> get(String keyId) {
    return completedFuture(null).thenComposeAsync(_ -> keys.get(1, PLACE, keyId), loop);
  }

  private CompletableFuture<KeySet> fetch() {
    fetches++;
    return published.isEmpty()
        ? failedFuture(Code.UNAVAILABLE.because("it is down"))
        : completedFuture(
            KeySet.parse(
                """
                {"keys": [{"kty": "OKP", "crv": "Ed25519", "kid": "%s", "x": "11qYAYKxCrfVS_7TyWQHOg7hcvPapiMlrwIaaPcHURo"}]}
                """
                    .formatted(published)));
  }
}
