package dev.flotilla.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.auth0.jwt.JWT;
import com.auth0.jwt.algorithms.Algorithm;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.TableRules;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokensTest {
  private static final Route ROUTE =
      Route.newBuilder().setId("id").setSequence(Long.MAX_VALUE).setShard(1000).build();
  private static final Claims DATABASE =
      new Claims.ForDatabase(1L << 40, "acme", "app", ROUTE, 3, true, null, false);
  private static final TableRules RULES =
      Permission.sum(
          List.of(
              new Permission(null, List.of("data_read")),
              new Permission(List.of("Notes", "東京"), List.of("data_add"))));

  private long nowMillis = 1_800_000_000_500L;
  private final Tokens tokens = signedWith("secret");
  private final String token = tokens.mint(DATABASE, Optional.empty());

  @Test
  void everyKindIsReadBackByAnotherEdge() {
    for (Claims claims :
        List.of(
            DATABASE,
            new Claims.Api(7, "acme", 2, 5, Powers.FULL),
            new Claims.Api(
                7,
                "acme",
                2,
                6,
                new Powers(
                    Set.of(Scope.READ, Scope.DB_CREATE),
                    Reach.newBuilder().setGroup("eu").setGroupId("id").setPrefix("a-").build(),
                    Powers.NEVER)),
            new Claims.ForGroup(7, "acme", "default", "", 1, false, null, false),
            new Claims.ForGroup(7, "acme", "default", "", 1, false, null, true),
            new Claims.ForDatabase(7, "acme", "app", ROUTE, 3, true, null, true),
            new Claims.ForGroup(7, "acme", "default", "", 1, false, RULES, false),
            new Claims.ForDatabase(7, "acme", "app", ROUTE, 3, false, RULES, false))) {
      assertThat(signedWith("secret").verify(tokens.mint(claims, Optional.empty())))
          .isEqualTo(claims);
    }
  }

  @Test
  void aCreatesTokenMeansTheSameToItsOwnEdgeAndToAnother() {
    Claims full = new Claims.ForDatabase(7, "acme", "app", ROUTE, 0, false, null, false);
    String minted = tokens.mint(full, Optional.empty());

    assertThat(tokens.verify(minted)).isEqualTo(full);
    assertThat(signedWith("secret").verify(minted)).isEqualTo(full);
    assertRefused(tokens, minted + "=", "not signed");
  }

  @Test
  void aCachedTokenStillExpires() {
    String brief = tokens.mint(DATABASE, Optional.of(Duration.ofSeconds(10)));
    nowMillis += 10_000;
    assertThat(tokens.verify(brief)).isEqualTo(DATABASE);
    nowMillis += 1_000;
    assertRefused(tokens, brief, "expired");
  }

  @Test
  void aSecretWorksUntilItIsDropped() {
    assertThat(signedWith("new", "secret").verify(token)).isEqualTo(DATABASE);
    assertRefused(signedWith("new"), token, "not signed");
  }

  @Test
  void changedClaimsAreRefused() {
    String[] parts = token.split("\\.");
    String otherClaims =
        tokens.mint(new Claims.Api(7, "acme", 2), Optional.empty()).split("\\.")[1];
    assertRefused(tokens, parts[0] + "." + otherClaims + "." + parts[2], "not signed");
  }

  @Test
  void anUnsignedTokenIsRefused() {
    String unsigned =
        JWT.create()
            .withKeyId(JWT.decode(token).getKeyId())
            .withClaim("kind", "api")
            .sign(Algorithm.none());
    assertRefused(tokens, unsigned, "not signed");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "x",
        "..",
        "{}",
        "null",
        "[]",
        "{\"exp\":\"x\"}",
        "{\"exp\":9223372036854775807}",
        "{\"kid\":{}}",
        "{\"aud\":[{}]}",
        "{\"sub\":{}}"
      })
  void rubbishIsRefusedWhereverItStands(String rubbish) {
    String[] parts = token.split("\\.");
    String encoded =
        Base64.getUrlEncoder().withoutPadding().encodeToString(rubbish.getBytes(UTF_8));
    assertRefused(tokens, rubbish, "token");
    assertRefused(tokens, encoded + "." + parts[1] + "." + parts[2], "token");
    assertRefused(tokens, parts[0] + "." + encoded + "." + parts[2], "token");
    assertRefused(tokens, parts[0] + "." + parts[1] + "." + rubbish, "token");
  }

  @Test
  void termsAreReadAsTursoSpellsThem() {
    assertThat(TokenTerms.parse("read-only", "2w1d30m"))
        .isEqualTo(
            new TokenTerms(true, Optional.of(Duration.ofDays(15).plusMinutes(30)), null, false));
    assertThat(TokenTerms.parse("full-access", "never")).isEqualTo(TokenTerms.FULL);
    for (String expiration : List.of("", "0s", "5", "-1d", "1y", "99999999999999999999w")) {
      assertThatThrownBy(() -> TokenTerms.parse("full-access", expiration))
          .hasMessageContaining("expiration must be");
    }
    assertThatThrownBy(() -> TokenTerms.parse("readonly", "never"))
        .hasMessageContaining("read-only");
  }

  private Tokens signedWith(String... secrets) {
    return new Tokens(List.of(secrets), () -> nowMillis);
  }

  private static void assertRefused(Tokens verifier, String token, String cause) {
    assertThatThrownBy(() -> verifier.verify(token))
        .hasMessageContaining(cause)
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(Code.UNAUTHORIZED));
  }
}
