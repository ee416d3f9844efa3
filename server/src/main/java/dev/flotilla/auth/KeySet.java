package dev.flotilla.auth;

import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import java.security.Key;
import java.security.interfaces.RSAPublicKey;
import java.util.List;
import java.util.Map;
import org.jose4j.json.JsonUtil;
import org.jose4j.jwk.JsonWebKey;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.PublicJsonWebKey;
import org.jose4j.jwk.VerificationJwkSelector;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwx.JsonWebStructure;
import org.jose4j.keys.resolvers.JwksVerificationKeyResolver;
import org.jose4j.lang.JoseException;
import org.jose4j.lang.UnresolvableKeyException;
import org.jspecify.annotations.Nullable;

/** An outside provider's public keys. */
public record KeySet(List<JsonWebKey> keys) {
  // With a larger key, a tenant could make each check take tens of milliseconds.
  private static final int MAX_MODULUS_BITS = 8_192;
  private static final int MAX_EXPONENT_BITS = 33;
  private static final int MAX_TRIED = 8;

  /**
   * Reads a JWKS, and leaves out the keys that cannot be used. A provider that has withdrawn its
   * last key leaves none.
   */
  public static KeySet parse(String jwks) {
    try {
      return new KeySet(
          new JsonWebKeySet(jwks).getJsonWebKeys().stream().filter(KeySet::isUsable).toList());
    } catch (JoseException | ClassCastException e) {
      throw unusable();
    }
  }

  /** The same for a JWKS that an app key is to hold, where anybody can read it. */
  public static KeySet parsePublic(String jwks) {
    KeySet set = parse(jwks);
    if (set.keys.isEmpty()) {
      throw unusable();
    }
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

  /** The key that has signed a JWT. Of several that fit its header, the first few are tried. */
  Key signerOf(JsonWebSignature jwt, List<JsonWebStructure> outer) throws UnresolvableKeyException {
    try {
      JwksVerificationKeyResolver resolver =
          new JwksVerificationKeyResolver(
              new VerificationJwkSelector()
                  .selectList(jwt, keys).stream().limit(MAX_TRIED).toList());
      resolver.setDisambiguateWithVerifySignature(true);
      return resolver.resolveKey(jwt, outer);
    } catch (JoseException e) {
      throw new UnresolvableKeyException("no key fits the JWT", e);
    }
  }

  private static Failure unusable() {
    return Code.BAD_REQUEST.because(
        "the JWKS must have \"keys\" with a public key that can be used");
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
