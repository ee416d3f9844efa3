package dev.flotilla.auth;

import dev.flotilla.runtime.Failure.Code;
import java.security.interfaces.RSAPublicKey;
import java.util.List;
import java.util.Map;
import org.jose4j.json.JsonUtil;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.PublicJsonWebKey;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.lang.JoseException;
import org.jspecify.annotations.Nullable;

/** An outside provider's public keys. */
public record KeySet(List<JsonWebKey> keys) {
  // With a larger key, a tenant could make each check take tens of milliseconds.
  private static final int MAX_MODULUS_BITS = 8_192;
  private static final int MAX_EXPONENT_BITS = 33;

  /** Reads a JWKS, and leaves out the keys that cannot be used. Throws if none is left. */
  public static KeySet parse(String jwks) {
    List<JsonWebKey> keys;
    try {
      keys = new JsonWebKeySet(jwks).getJsonWebKeys().stream().filter(KeySet::isUsable).toList();
    } catch (JoseException | ClassCastException e) {
      keys = List.of();
    }
    if (keys.isEmpty()) {
      throw Code.BAD_REQUEST.because(
          "the JWKS must have \"keys\" with a public key that can be used");
    }
    return new KeySet(keys);
  }

  /** The same for a JWKS that an app key is to hold, where anybody can read it. */
  public static KeySet parsePublic(String jwks) {
    KeySet set = parse(jwks);
    try {
      if (JsonUtil.parseJson(jwks).get("keys") instanceof List<?> all
          && all.stream().anyMatch(KeySet::isSecret)) {
        throw Code.BAD_REQUEST.because(
            "\"jwks\" has a private key, which an app key would publish");
      }
    } catch (JoseException e) {
      throw new IllegalStateException("a JWKS that has been read cannot be read again", e);
    }
    return set;
  }

  /**
   * The id of the key that a JWT names, if it does. Throws {@code UNAUTHORIZED} if it is no JWT.
   */
  public static @Nullable String keyIdOf(String jwt) {
    try {
      JsonWebSignature signed = new JsonWebSignature();
      signed.setCompactSerialization(jwt);
      return signed.getKeyIdHeaderValue();
    } catch (JoseException | ClassCastException e) {
      throw Code.UNAUTHORIZED.because("the provider's JWT is malformed");
    }
  }

  /** Whether the key may be here. A JWT that names none is tried with any. */
  public boolean has(@Nullable String keyId) {
    return keyId == null || keys.stream().anyMatch(key -> keyId.equals(key.getKeyId()));
  }

  private static boolean isUsable(JsonWebKey key) {
    return key instanceof PublicJsonWebKey
        && (!(key.getKey() instanceof RSAPublicKey rsa)
            || (rsa.getModulus().bitLength() <= MAX_MODULUS_BITS
                && rsa.getPublicExponent().bitLength() <= MAX_EXPONENT_BITS));
  }

  private static boolean isSecret(Object key) {
    return key instanceof Map<?, ?> fields && (fields.containsKey("d") || fields.containsKey("k"));
  }
}
