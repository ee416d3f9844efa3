package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.catalog.ApiTokens;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Reads and changes an account's list of API tokens. Serials only rise, so a list that is out of
 * date may miss a revocation, but never takes a new token for a revoked one.
 */
public final class TokenLists {
  /** The token that an account is born with, and that the operator's calls give. */
  public static final String DEFAULT_NAME = "default";

  private static final long SKIPPED_SERIALS = 1 << 24;

  private TokenLists() {}

  public static Optional<ApiToken> find(ApiTokens tokens, String name) {
    return tokens.getLiveList().stream().filter(token -> token.getName().equals(name)).findFirst();
  }

  public static boolean isRevoked(ApiTokens tokens, long serial) {
    return serial < tokens.getMinted()
        && tokens.getLiveList().stream().noneMatch(token -> token.getSerial() == serial);
  }

  public static boolean hasExpired(ApiToken token, long nowMillis) {
    return token.getExpiresAtSeconds() != 0 && token.getExpiresAtSeconds() <= nowMillis / 1000;
  }

  /** Gives the token its serial. */
  public static ApiTokens with(ApiTokens tokens, ApiToken.Builder token) {
    return tokens.toBuilder()
        .addLive(token.setSerial(tokens.getMinted()))
        .setMinted(tokens.getMinted() + 1)
        .build();
  }

  /** The tokens that are {@code chosen}, and all that narrow tokens have minted from them. */
  public static List<ApiToken> withOffspring(ApiTokens tokens, Predicate<ApiToken> chosen) {
    Map<Long, ApiToken> family = new LinkedHashMap<>();
    // The list is in the order of minting, so a minter comes before its offspring.
    for (ApiToken token : tokens.getLiveList()) {
      if (chosen.test(token) || (token.hasMintedBy() && family.containsKey(token.getMintedBy()))) {
        family.put(token.getSerial(), token);
      }
    }
    return List.copyOf(family.values());
  }

  /** The revoked tokens' offspring go too. */
  public static ApiTokens without(ApiTokens tokens, Predicate<ApiToken> revoked) {
    List<ApiToken> live = new ArrayList<>(tokens.getLiveList());
    live.removeAll(withOffspring(tokens, revoked));
    return tokens.toBuilder().clearLive().addAllLive(live).build();
  }

  /** In a restored fleet: tokens that were made after its backup's end count as revoked. */
  public static ApiTokens restored(ApiTokens tokens) {
    return tokens.toBuilder().setMinted(tokens.getMinted() + SKIPPED_SERIALS).build();
  }

  /** The later of two versions of one account's list. */
  public static ApiTokens later(ApiTokens known, ApiTokens heard) {
    return changes(known) > changes(heard) ? known : heard;
  }

  private static long changes(ApiTokens tokens) {
    long revoked = tokens.getMinted() - tokens.getLiveCount();
    return tokens.getMinted() + revoked;
  }
}
