package dev.flotilla.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.limits.HeapBudget;
import dev.flotilla.runtime.Heap;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.TableRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares what verified tokens keep of the heap with what they say that they keep. */
class TokenWeightsTest {
  private static final long NOISE_BYTES = 1 << 20;
  private static final Claims.ForDatabase DATABASE =
      new Claims.ForDatabase(
          1, "acme", "app", Route.newBuilder().setId("i".repeat(36)).build(), 0, true, null, false);

  private enum Kind {
    DATABASE,
    TABLES,
    GROUP_TABLES,
    PLAIN_USER,
    NESTED_CLAIMS,
    MANY_CLAIMS,
    WIDE_CLAIM,
    MANY_CHANGES,
    APP_KEY
  }

  private final Tokens tokens = new Tokens(List.of("secret"), () -> 0);

  @ParameterizedTest
  @EnumSource
  void keepsLittleMoreThanItClaims(Kind kind) {
    List<Tokens.Verified> kept = new ArrayList<>();
    var _ = tokens.open(mint(kind, -1));
    long before = Heap.liveBytes();
    long claimedBytes = 0;
    while (claimedBytes < 10 << 20) {
      kept.add(tokens.open(mint(kind, kept.size())));
      claimedBytes += kept.getLast().heapBytes();
    }
    tokens.forgetVerified();

    assertThat(Heap.liveBytes() - before).isLessThan(claimedBytes * 3 / 2 + NOISE_BYTES);
    assertThat(kept).isNotEmpty();
  }

  @Test
  void theCacheKeepsToItsPartOfTheHeap() {
    long keptMib =
        Heap.keptMib(
            () -> IntStream.range(0, 4_000).forEach(i -> tokens.verify(mint(Kind.MANY_CLAIMS, i))));

    assertThat(keptMib).isLessThan((HeapBudget.TOKENS.bytes() >> 20) * 3 / 2);
    assertThat(tokens.verify(mint(Kind.MANY_CLAIMS, 0)).slug()).isEqualTo("acme");
  }

  @Test
  void aListIsMintedAgainAsTheListThatItWas() {
    String token = mint(Kind.NESTED_CLAIMS, 0);

    assertThat(tokens.mint(tokens.verify(token), Optional.empty())).isEqualTo(token);
  }

  @Test
  void oneThatNoRequestsHeadCouldHoldIsNotEvenRead() {
    String token = tokens.mint(new Claims.Api(1, "s".repeat(20_000), 1), Optional.empty());

    assertThatThrownBy(() -> tokens.open(token)).hasMessageContaining("malformed");
  }

  private String mint(Kind kind, int number) {
    return tokens.mint(claims(kind, number), Optional.empty());
  }

  /** The names differ from token to token, or the parser would share them. */
  private static Claims claims(Kind kind, int number) {
    List<String> names =
        IntStream.range(0, 400)
            .mapToObj(i -> Integer.toString(400 * (number + 1) + i, 36))
            .toList();
    TableRules.Builder rules = TableRules.newBuilder();
    ObjectNode claims = EndUser.parseClaims("{}");
    switch (kind) {
      case TABLES, GROUP_TABLES -> names.subList(0, 200).forEach(name -> rules.putOnTable(name, 1));
      case MANY_CLAIMS -> names.forEach(name -> claims.put(name, 100));
      case WIDE_CLAIM -> claims.put("name", "€" + "x".repeat(5_000));
      case NESTED_CLAIMS ->
          claims.setAll(
              EndUser.parseClaims(
                  "{\"roles\":%s}"
                      .formatted(Collections.nCopies(120, "[".repeat(20) + "]".repeat(20)))));
      default -> {}
    }
    EndUser user = new EndUser("user" + number, claims);
    return switch (kind) {
      case DATABASE -> DATABASE;
      case TABLES -> DATABASE.limitedTo(rules.build());
      case GROUP_TABLES -> new Claims.ForGroup(1, "acme", "g", "id", 0, true, rules.build(), false);
      case MANY_CHANGES -> new Claims.User(DATABASE, names, user);
      case APP_KEY ->
          new Claims.AppKey(DATABASE, List.of(), new Issuer("iss", "aud", "url", "", names, ""));
      case PLAIN_USER, NESTED_CLAIMS, MANY_CLAIMS, WIDE_CLAIM ->
          new Claims.User(DATABASE, List.of(), user);
    };
  }
}
