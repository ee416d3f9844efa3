package dev.flotilla.auth;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.util.List;
import org.jose4j.jwa.AlgorithmConstraints.ConstraintType;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.jwt.MalformedClaimException;
import org.jose4j.jwt.NumericDate;
import org.jose4j.jwt.consumer.ErrorCodes;
import org.jose4j.jwt.consumer.InvalidJwtException;
import org.jose4j.jwt.consumer.JwtConsumerBuilder;

/**
 * An outside provider whose JWTs sign users in. An app key holds it, so nothing is stored.
 *
 * @param jwksUrl where its keys are, or empty
 * @param jwks its keys, if it has no such URL
 * @param claims those that a user's token takes over
 * @param prefix of each user's id, which keeps two providers' users apart
 */
public record Issuer(
    String issuer,
    String audience,
    String jwksUrl,
    String jwks,
    List<String> claims,
    String prefix) {
  /** None takes a shared secret, which a public key could be passed off as. */
  private static final String[] ALGORITHMS = {
    "RS256", "RS384", "RS512", "PS256", "PS384", "PS512", "ES256", "ES384", "ES512", "EdDSA"
  };

  /** A provider's clock may be this far ahead. A token that has expired gets no such grace. */
  private static final int SKEW_SECONDS = 30;

  /** A user, and when the provider's word for them ends. */
  public record Vouched(EndUser identity, long expiresAtSeconds) {}

  public Issuer {
    if (issuer.isEmpty() || audience.isEmpty()) {
      throw Code.BAD_REQUEST.because("a sign-in's \"issuer\" and \"audience\" cannot be empty");
    }
    if (jwksUrl.isEmpty() == jwks.isEmpty()) {
      throw Code.BAD_REQUEST.because("a sign-in needs either \"jwks_url\" or \"jwks\"");
    }
    claims.forEach(EndUser::checkClaimName);
  }

  /** Throws {@code UNAUTHORIZED} unless the JWT is good. It takes up to a millisecond or two. */
  public Vouched verify(String jwt, KeySet keys, long nowMillis) {
    try {
      JwtClaims verified =
          new JwtConsumerBuilder()
              .setJwsAlgorithmConstraints(ConstraintType.PERMIT, ALGORITHMS)
              .setVerificationKeyResolver(keys::signerOf)
              .setExpectedIssuer(issuer)
              .setExpectedAudience(audience)
              .setRequireSubject()
              .setRequireExpirationTime()
              .setEvaluationTime(NumericDate.fromMilliseconds(nowMillis))
              .setAllowedClockSkewInSeconds(SKEW_SECONDS)
              .build()
              .processToClaims(jwt);
      long expiresAtSeconds = verified.getExpirationTime().getValue();
      if (expiresAtSeconds <= nowMillis / 1000) {
        throw Code.UNAUTHORIZED.because("it has expired");
      }
      if (verified.getSubject().isEmpty()) {
        throw Code.UNAUTHORIZED.because("its \"sub\" is empty");
      }
      return new Vouched(
          new EndUser(prefix + verified.getSubject(), taken(verified)), expiresAtSeconds);
    } catch (InvalidJwtException e) {
      throw refusal(reasonOf(e));
    } catch (Failure unusable) {
      throw refusal(unusable.getMessage());
    } catch (MalformedClaimException e) {
      throw refusal("one of its claims has the wrong type");
    }
  }

  private ObjectNode taken(JwtClaims verified) {
    return EndUser.parseClaims(verified.getRawJson()).retain(claims);
  }

  /** The library's own message quotes the token and the keys. */
  private String reasonOf(InvalidJwtException error) {
    if (error.hasExpired()) {
      return "it has expired";
    }
    if (error.hasErrorCode(ErrorCodes.ISSUER_INVALID)) {
      return "its \"iss\" is not " + issuer;
    }
    if (error.hasErrorCode(ErrorCodes.AUDIENCE_INVALID)) {
      return "its \"aud\" lacks " + audience;
    }
    return "it must be signed by one of the provider's keys, be valid now, and have \"iss\","
        + " \"aud\", \"sub\" and \"exp\"";
  }

  private static Failure refusal(String reason) {
    return Code.UNAUTHORIZED.because("the provider's JWT is refused: " + reason);
  }
}
