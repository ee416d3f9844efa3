package dev.flotilla.auth;

import static java.util.stream.Collectors.toCollection;

import dev.flotilla.catalog.Reaches;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Reach;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A kind of call that an API token may be allowed, as Turso spells it. */
public enum Scope {
  READ("read", Extent.DATABASE),
  DB_CREATE("db:create", Extent.DATABASE),
  DB_DELETE("db:delete", Extent.DATABASE),
  DB_CONFIGURE("db:configure", Extent.DATABASE),
  DB_MINT_TOKEN("db:mint-token", Extent.DATABASE),
  DB_ROTATE_CREDS("db:rotate-creds", Extent.DATABASE),
  /** No call needs it, since a group has no settings. Turso's full-access includes it. */
  GROUP_CONFIGURE("group:configure", Extent.GROUP),
  GROUP_MINT_TOKEN("group:mint-token", Extent.GROUP),
  GROUP_ROTATE_CREDS("group:rotate-creds", Extent.GROUP),
  GROUP_CREATE("group:create", Extent.ORGANIZATION),
  GROUP_DELETE("group:delete", Extent.ORGANIZATION),
  ORG_READ("org:read", Extent.ORGANIZATION),
  /** Mints, lists and revokes API tokens. No mint can name it: a token with no scopes has it. */
  API_TOKENS("", Extent.DATABASE);

  /** The least that such a call touches. */
  private enum Extent {
    DATABASE,
    GROUP,
    ORGANIZATION
  }

  private final String word;
  private final Extent extent;

  Scope(String word, Extent extent) {
    this.word = word;
    this.extent = extent;
  }

  /** Whether its calls can stay within {@code reach}. */
  boolean fits(Reach reach) {
    return switch (extent) {
      case DATABASE -> true;
      case GROUP -> reach.getPrefix().isEmpty();
      case ORGANIZATION -> Reaches.isWhole(reach);
    };
  }

  /** Reads a mint's {@code scopes}, and expands the presets among them. */
  public static Set<Scope> parse(List<? extends @Nullable String> words, Reach reach) {
    if (words.isEmpty()) {
      throw Code.BAD_REQUEST.because("\"scopes\" is empty; leave it out for a token that has all");
    }
    return words.stream()
        .flatMap(word -> expand(word, reach))
        .collect(toCollection(() -> EnumSet.noneOf(Scope.class)));
  }

  private static Stream<Scope> expand(@Nullable String word, Reach reach) {
    return switch (word) {
      case "read-only" -> Stream.of(READ);
      case "full-access" ->
          named().filter(it -> it.extent != Extent.ORGANIZATION && it.fits(reach));
      case null, default -> Stream.of(one(word, reach));
    };
  }

  private static Scope one(@Nullable String word, Reach reach) {
    Scope scope =
        named()
            .filter(it -> it.word.equals(word))
            .findFirst()
            .orElseThrow(() ->
                Code.BAD_REQUEST.because(
                    "\"scopes\" can only hold read-only, full-access and " + named().toList()));
    if (!scope.fits(reach)) {
      throw Code.BAD_REQUEST.because(
          "\"scopes\" cannot hold %s, which reaches beyond the token's %s"
              .formatted(scope, reach.getPrefix().isEmpty() ? "group" : "prefix"));
    }
    return scope;
  }

  private static Stream<Scope> named() {
    return Stream.of(values()).filter(it -> it != API_TOKENS);
  }

  @Override
  public String toString() {
    return word;
  }
}
