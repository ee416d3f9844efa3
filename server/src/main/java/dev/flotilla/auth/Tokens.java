package dev.flotilla.auth;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;

import com.auth0.jwt.JWT;
import com.auth0.jwt.JWTCreator;
import com.auth0.jwt.algorithms.Algorithm;
import com.auth0.jwt.interfaces.DecodedJWT;
import com.github.benmanes.caffeine.cache.Cache;
import com.google.common.hash.Hashing;
import dev.flotilla.limits.HeapBudget;
import dev.flotilla.runtime.Buffer;
import dev.flotilla.runtime.BytesCache;
import dev.flotilla.runtime.Caches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.TableRules;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Mints and checks JWTs signed with HS256. Thread-safe.
 *
 * <p>Tokens outlive releases, so a claim keeps its name and meaning, and a new layout gets a new
 * {@code kind}. A token holds no time of issue, so a repeated create can give its first answer.
 */
public final class Tokens {
  /** What a name in a token's lists and maps takes of the heap, beside its letters. */
  private static final int NAME_BYTES = 112;

  /** No request's head has room for a longer one. A WebSocket's hello has, for megabytes. */
  private static final int MAX_READ_CHARS = 12 << 10;

  /** A token has to fit in a request's headers. */
  private static final int MAX_CHARS = 8_000;

  private static final int JUST_MINTED = 256;
  private static final int JUST_MINTED_BYTES = 2 << 10;

  /** Ends the kind of a token whose streams begin with foreign keys off. */
  private static final String KEYS_OFF = "-keys-off";

  // A signature is 32 bytes in base64, with no padding and no stray bits in the last character.
  private static final int SIGNATURE_CHARS = 43;
  private static final String SIGNATURE_ENDINGS = "AEIMQUYcgkosw048";

  /** The library's static method sets up a parser for each token. */
  private static final JWT DECODER = new JWT();

  /** A token that this fleet minted. */
  public final class Verified {
    private final Claims claims;
    private final long expiresAtSeconds;
    private final Key key;
    private final int heapBytes;

    private Verified(String token, Claims claims, long expiresAtSeconds, Key key) {
      this.heapBytes = token.length() * 3 / 2 + NAME_BYTES * claims.names();
      this.claims = claims;
      this.expiresAtSeconds = expiresAtSeconds;
      this.key = key;
    }

    public Claims claims() {
      return claims;
    }

    /** Roughly what it keeps of the heap, for which whoever holds it must pay. */
    public int heapBytes() {
      return heapBytes;
    }

    public long expiresAtSeconds() {
      return expiresAtSeconds;
    }

    public boolean hasExpired() {
      return wallMillis.getAsLong() / 1000 >= expiresAtSeconds;
    }

    /** Throws {@code UNAUTHORIZED} if it has expired. Call it for each use. */
    public Verified checkCurrent() {
      long nowSeconds = wallMillis.getAsLong() / 1000;
      if (nowSeconds >= expiresAtSeconds) {
        throw Code.UNAUTHORIZED.because(
            "the token expired at " + Instant.ofEpochSecond(expiresAtSeconds));
      }
      if (key.usedAtSeconds != nowSeconds) { // Spares the other threads' caches.
        key.usedAtSeconds = nowSeconds;
      }
      return this;
    }
  }

  private static final class Key {
    final Algorithm algorithm;

    /** When a token that it signed was last accepted. */
    volatile long usedAtSeconds;

    Key(String secret) {
      this.algorithm = Algorithm.HMAC256(secret);
    }
  }

  private final Map<String, Key> keys = new LinkedHashMap<>();
  private final String signingKeyId;
  private final LongSupplier wallMillis;
  private final Cache<String, Verified> verified =
      Caches.<String, Verified>weighed(
              HeapBudget.TOKENS.bytes(), (token, it) -> token.length() + it.heapBytes)
          .build();

  /** The token that a create gives usually comes back at once, and then need not be parsed. */
  private final BytesCache<Verified> justMinted =
      new BytesCache<>(JUST_MINTED, JUST_MINTED_BYTES, Verified::heapBytes);

  /** The first secret signs. Tokens that the others signed are still accepted. */
  public Tokens(List<String> secrets, LongSupplier wallMillis) {
    checkArgument(!secrets.isEmpty(), "a secret is needed to sign tokens");
    secrets.forEach(secret -> keys.put(keyId(secret), new Key(secret)));
    this.signingKeyId = keyId(secrets.getFirst());
    this.wallMillis = wallMillis;
  }

  public String mint(Claims claims, Optional<Duration> lifetime) {
    return mint(claims, expiry(lifetime, Powers.FULL));
  }

  /** When a token that is minted now expires, which is no later than its minter. */
  public long expiry(Optional<Duration> lifetime, Powers minter) {
    // Rounded up, so that a token lasts at least as long as was asked.
    long nowSeconds = Math.ceilDiv(wallMillis.getAsLong(), 1000);
    return Math.min(
        minter.expiresAtSeconds(),
        lifetime.map(time -> nowSeconds + time.toSeconds()).orElse(Powers.NEVER));
  }

  public String mint(Claims claims, long expiresAtSeconds) {
    JWTCreator.Builder jwt =
        JWT.create()
            .withKeyId(signingKeyId)
            .withClaim("acc", claims.account())
            .withClaim("org", claims.slug());
    switch (claims) {
      case Claims.Api api ->
          withKind(jwt, api.powers())
              .withClaim("ledger", api.ledgerShard())
              .withClaim("serial", api.serial());
      case Claims.ForDatabase database ->
          with(withKind(jwt, "db", database.tableRules(), database.foreignKeysOff()), database);
      case Claims.User user ->
          with(jwt.withClaim("kind", "user"), user.database())
              .withClaim("changes", user.changes())
              .withClaim("sub", user.identity().sub())
              .withClaim("claims", user.identity().claims().toString());
      case Claims.AppKey app ->
          with(jwt.withClaim("kind", "app"), app.database())
              .withClaim("changes", app.changes())
              .withClaim("issuer", app.issuer().issuer())
              .withClaim("audience", app.issuer().audience())
              .withClaim("jwks_url", app.issuer().jwksUrl())
              .withClaim("jwks", app.issuer().jwks())
              .withClaim("claims", app.issuer().claims())
              .withClaim("prefix", app.issuer().prefix());
      case Claims.ForGroup group ->
          withKind(jwt, "group", group.tableRules(), group.foreignKeysOff())
              .withClaim("name", group.group())
              .withClaim("id", group.groupId())
              .withClaim("gen", group.generation())
              .withClaim("ro", group.readOnly());
    }
    if (expiresAtSeconds != Powers.NEVER) {
      jwt.withClaim("exp", expiresAtSeconds);
    }
    Key key = requireNonNull(keys.get(signingKeyId));
    String token = jwt.sign(key.algorithm);
    if (claims instanceof Claims.ForEndUser && token.length() > MAX_CHARS) {
      throw Code.BAD_REQUEST.because(
          "the token would have over %s characters; give it fewer claims, keys or tables"
              .formatted(MAX_CHARS));
    }
    if (expiresAtSeconds == Powers.NEVER
        && claims instanceof Claims.ForDatabase database
        && !database.readOnly()
        && database.tableRules() == null) {
      justMinted.put(bytesOf(token), new Verified(token, claims, Long.MAX_VALUE, key));
    }
    return token;
  }

  private static JWTCreator.Builder with(JWTCreator.Builder jwt, Claims.ForDatabase database) {
    return jwt.withClaim("name", database.name())
        .withClaim("id", database.route().getId())
        .withClaim("seq", database.route().getSequence())
        .withClaim("shard", database.route().getShard())
        .withClaim("gen", database.generation())
        .withClaim("ro", database.readOnly());
  }

  private static Buffer bytesOf(String token) {
    return Buffer.wrap(token.getBytes(UTF_8));
  }

  /** A release that knows nothing of a token's terms must refuse it, and not ignore them. */
  private static JWTCreator.Builder withKind(
      JWTCreator.Builder jwt, String kind, @Nullable TableRules rules, boolean foreignKeysOff) {
    return rules == null
        ? jwt.withClaim("kind", foreignKeysOff ? kind + KEYS_OFF : kind)
        : jwt.withClaim("kind", kind + "-tables")
            .withClaim("all", rules.getOnAll())
            .withClaim("tables", rules.getOnTableMap());
  }

  private static JWTCreator.Builder withKind(JWTCreator.Builder jwt, Powers powers) {
    Reach reach = powers.reach();
    return powers.equals(Powers.FULL)
        ? jwt.withClaim("kind", "api")
        : jwt.withClaim("kind", "api-narrow")
            .withClaim("scopes", powers.scopeNames())
            .withClaim("name", reach.getGroup())
            .withClaim("id", reach.getGroupId())
            .withClaim("prefix", reach.getPrefix());
  }

  private static Powers powers(DecodedJWT jwt) {
    Reach reach =
        Reach.newBuilder()
            .setGroup(jwt.getClaim("name").asString())
            .setGroupId(jwt.getClaim("id").asString())
            .setPrefix(jwt.getClaim("prefix").asString())
            .build();
    List<String> scopes = jwt.getClaim("scopes").asList(String.class);
    return new Powers(scopes.isEmpty() ? Set.of() : Scope.parse(scopes, reach), reach, expiry(jwt));
  }

  private static long expiry(DecodedJWT jwt) {
    Instant expiry = jwt.getExpiresAtAsInstant();
    return expiry == null ? Powers.NEVER : expiry.getEpochSecond();
  }

  private static @Nullable TableRules tableRules(DecodedJWT jwt) {
    if (!jwt.getClaim("kind").asString().endsWith("-tables")) {
      return null;
    }
    TableRules.Builder rules = TableRules.newBuilder().setOnAll(jwt.getClaim("all").asInt());
    jwt.getClaim("tables").asMap().forEach((table, bits) -> rules.putOnTable(table, (int) bits));
    return rules.build();
  }

  /** Throws {@code UNAUTHORIZED} unless this fleet minted the token and it has not expired. */
  public Claims verify(String token) {
    return open(token).claims();
  }

  /**
   * Like {@link #verify}, for a caller that keeps the result. A database's token is not cached
   * here, since there are millions and each has one use, which its edge remembers.
   */
  public Verified open(String token) {
    if (token.length() > MAX_READ_CHARS) {
      throw malformed();
    }
    Verified known = verified.getIfPresent(token);
    if (known == null) {
      known = requireNonNullElseGet(justMinted.get(bytesOf(token)), () -> checkSignature(token));
      if (!(known.claims instanceof Claims.ForDatabase)) {
        verified.put(token, known);
      }
    }
    return known.checkCurrent();
  }

  public void forgetVerified() {
    verified.invalidateAll();
    justMinted.clear();
  }

  /** Shows an operator whether a key is still in use, before it is retired. */
  public void measure(MeterRegistry metrics) {
    keys.forEach((id, key) ->
        metrics.gauge(
            "flotilla.token.key.last.used.seconds",
            Tags.of("key", id),
            key,
            it -> it.usedAtSeconds));
  }

  private Verified checkSignature(String token) {
    if (token.isEmpty()) {
      throw Code.UNAUTHORIZED.because("a token is needed: send Authorization: Bearer TOKEN");
    }
    DecodedJWT jwt;
    Key key;
    try {
      jwt = DECODER.decodeJwt(token);
      // The key fixes the algorithm. What the token's header claims is never consulted.
      key = requireNonNull(keys.get(jwt.getKeyId()));
      key.algorithm.verify(jwt);
      // The library also takes other spellings of a signature, each of which would be a new token.
      String signature = jwt.getSignature();
      checkArgument(
          signature.length() == SIGNATURE_CHARS
              && SIGNATURE_ENDINGS.indexOf(signature.charAt(SIGNATURE_CHARS - 1)) >= 0);
    } catch (RuntimeException e) {
      // On some rubbish the library throws plain exceptions, and not its own.
      throw malformed();
    }
    return new Verified(token, claims(jwt), expiry(jwt), key);
  }

  private static Failure malformed() {
    return Code.UNAUTHORIZED.because(
        "the token is malformed, or was not signed by a key that this fleet still has");
  }

  private static Claims claims(DecodedJWT jwt) {
    long account = jwt.getClaim("acc").asLong();
    String slug = jwt.getClaim("org").asString();
    String kind = jwt.getClaim("kind").asString();
    return switch (kind) {
      case "api", "api-narrow" ->
          new Claims.Api(
              account,
              slug,
              jwt.getClaim("ledger").asInt(),
              jwt.getClaim("serial").asLong(),
              kind.equals("api") ? Powers.FULL : powers(jwt));
      case "db", "db-tables", "db" + KEYS_OFF -> database(jwt);
      case "user" ->
          new Claims.User(
              database(jwt),
              jwt.getClaim("changes").asList(String.class),
              new EndUser(
                  jwt.getSubject(), EndUser.parseClaims(jwt.getClaim("claims").asString())));
      case "app" ->
          new Claims.AppKey(
              database(jwt),
              jwt.getClaim("changes").asList(String.class),
              new Issuer(
                  jwt.getClaim("issuer").asString(),
                  jwt.getClaim("audience").asString(),
                  jwt.getClaim("jwks_url").asString(),
                  jwt.getClaim("jwks").asString(),
                  jwt.getClaim("claims").asList(String.class),
                  jwt.getClaim("prefix").asString()));
      case "group", "group-tables", "group" + KEYS_OFF ->
          new Claims.ForGroup(
              account,
              slug,
              jwt.getClaim("name").asString(),
              jwt.getClaim("id").asString(),
              jwt.getClaim("gen").asInt(),
              jwt.getClaim("ro").asBoolean(),
              tableRules(jwt),
              kind.endsWith(KEYS_OFF));
      default -> throw Code.UNAUTHORIZED.because("the token is of a kind that this edge lacks");
    };
  }

  private static Claims.ForDatabase database(DecodedJWT jwt) {
    return new Claims.ForDatabase(
        jwt.getClaim("acc").asLong(),
        jwt.getClaim("org").asString(),
        jwt.getClaim("name").asString(),
        Route.newBuilder()
            .setId(jwt.getClaim("id").asString())
            .setSequence(jwt.getClaim("seq").asLong())
            .setShard(jwt.getClaim("shard").asInt())
            .build(),
        jwt.getClaim("gen").asInt(),
        jwt.getClaim("ro").asBoolean(),
        tableRules(jwt),
        jwt.getClaim("kind").asString().endsWith(KEYS_OFF));
  }

  /** Names a secret, and tells nothing of it. */
  public static String keyId(String secret) {
    return Hashing.hmacSha256(secret.getBytes(UTF_8))
        .hashString("key id", UTF_8)
        .toString()
        .substring(0, 8);
  }
}
