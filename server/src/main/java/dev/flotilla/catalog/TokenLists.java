package dev.flotilla.catalog;

import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.catalog.ApiTokens;
import java.util.Optional;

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

  public static ApiTokens with(ApiTokens tokens, String name, long nowMillis) {
    ApiToken.Builder token =
        ApiToken.newBuilder()
            .setSerial(tokens.getMinted())
            .setName(name)
            .setCreatedAtMillis(nowMillis);
    return tokens.toBuilder().addLive(token).setMinted(tokens.getMinted() + 1).build();
  }

  public static ApiTokens without(ApiTokens tokens, ApiToken token) {
    return tokens.toBuilder().removeLive(tokens.getLiveList().indexOf(token)).build();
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
