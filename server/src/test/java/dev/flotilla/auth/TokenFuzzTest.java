package dev.flotilla.auth;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.flotilla.fuzz.Fuzz;
import dev.flotilla.fuzz.Mutator;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TokenFuzzTest {
  private final Tokens tokens = new Tokens(List.of("secret"), () -> 0);

  @Test
  void noOtherSpellingOrContentIsAccepted() {
    Fuzz.run(
        "tokens",
        5_000,
        random -> {
          String valid =
              tokens.mint(new Claims.Api(random.nextInt(99), "acme", 1), Optional.empty());
          String[] parts = valid.split("\\.", -1);
          int part = random.nextInt(parts.length);
          parts[part] =
              random.nextBoolean()
                  ? new String(Mutator.mutate(random, parts[part].getBytes(ISO_8859_1)), ISO_8859_1)
                  : Base64.getUrlEncoder()
                      .withoutPadding()
                      .encodeToString(
                          Mutator.mutate(random, Base64.getUrlDecoder().decode(parts[part])));
          String altered = String.join(".", parts);
          if (!altered.equals(valid)) {
            assertThatExceptionOfType(Failure.class)
                .as(altered)
                .isThrownBy(() -> tokens.verify(altered))
                .matches(failure -> failure.code() == Code.UNAUTHORIZED);
          }
        });
  }
}
