package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.auth.Scope;
import dev.flotilla.auth.Tokens;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.control.ApiTokenName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Accounts' API tokens. The catalog has their names and serials, and never the tokens themselves.
 * Only making or revoking one needs the central region.
 */
public final class ApiTokenRegistry {
  /** A token's record, and the token. */
  public record Minted(ApiToken record, String jwt) {
    @Override
    public String toString() {
      return "API token " + record.getName();
    }
  }

  private final Loop clock;
  private final SequencerClient sequencer;
  private final Accounts accounts;
  private final Tokens tokens;
  private final AccountCache cache;

  ApiTokenRegistry(
      Loop clock, SequencerClient sequencer, Accounts accounts, Tokens tokens, AccountCache cache) {
    this.clock = clock;
    this.sequencer = sequencer;
    this.accounts = accounts;
    this.tokens = tokens;
    this.cache = cache;
  }

  /**
   * Gives the token's name, which is empty if it is too new for this edge to know. Fails with
   * {@code UNAUTHORIZED} if it has been revoked, and with {@code UNAVAILABLE} if this edge has been
   * cut off for too long to say.
   */
  public CompletableFuture<String> checkLive(Claims.Api token) {
    return cache
        .apiTokens(token.account(), token.serial())
        .thenApply(known -> {
          for (ApiToken live : known.getLiveList()) {
            if (live.getSerial() == token.serial()) {
              return live.getName();
            }
          }
          if (TokenLists.isRevoked(known, token.serial())) {
            throw Code.UNAUTHORIZED.because("the API token has been revoked");
          }
          return "";
        });
  }

  /** A caller that may not read the whole list sees itself and its offspring. */
  public CompletableFuture<List<ApiToken>> list(Claims.Api account) {
    boolean seesAll = account.powers().allows(Scope.ORG_READ);
    return accounts
        .get(account)
        .thenApply(found ->
            TokenLists.withOffspring(
                    found.getApiTokens(), it -> seesAll || it.getSerial() == account.serial())
                .stream()
                .filter(it -> !TokenLists.hasExpired(it, clock.wallMillis()))
                .toList());
  }

  /** The new token reaches no further than its minter, and expires no later. */
  public CompletableFuture<Minted> create(
      Claims.Api account,
      String name,
      Set<Scope> scopes,
      Reach reach,
      Optional<Duration> lifetime,
      Deadline deadline) {
    if (!Reaches.covers(account.reach(), reach)) {
      throw Code.FORBIDDEN.because(
          "an API token cannot mint a wider one; give a \"prefix\" that starts with "
              + account.reach().getPrefix());
    }
    Powers powers = new Powers(scopes, reach, tokens.expiry(lifetime, account.powers()));
    ApiTokenName.Builder request = request(account, name);
    if (!powers.equals(Powers.FULL)) {
      if (name.equals(TokenLists.DEFAULT_NAME)) {
        throw Code.BAD_REQUEST.because(
            "the API token named default has full power, since the operator gives it out");
      }
      request.setTerms(terms(powers, account));
    }
    return change(ControlCalls.CREATE_API_TOKEN, request, deadline)
        .thenApply(changed -> mint(changed, name, powers).orElseThrow());
  }

  private static ApiToken.Builder terms(Powers powers, Claims.Api minter) {
    ApiToken.Builder terms =
        ApiToken.newBuilder().addAllScopes(powers.scopeNames()).setReach(powers.reach());
    if (powers.expiresAtSeconds() != Powers.NEVER) {
      terms.setExpiresAtSeconds(powers.expiresAtSeconds());
    }
    return minter.powers().equals(Powers.FULL) ? terms : terms.setMintedBy(minter.serial());
  }

  /** The revocation holds here at once, and on other edges within a few seconds. */
  public CompletableFuture<?> revoke(Claims.Api account, String name, Deadline deadline) {
    ApiTokenName.Builder request = request(account, name);
    if (!account.powers().allowsAll()) {
      request.setWithin(account.serial());
    }
    return change(ControlCalls.REVOKE_API_TOKEN, request, deadline);
  }

  /** The token named {@code default}, which is made anew if it has been revoked. */
  public CompletableFuture<String> forOperator(Account account, Deadline deadline) {
    cache.learn(account);
    String name = TokenLists.DEFAULT_NAME;
    return mint(account, name, Powers.FULL)
        .map(minted -> completedFuture(minted.jwt()))
        .orElseGet(() ->
            change(ControlCalls.CREATE_API_TOKEN, request(Accounts.claims(account), name), deadline)
                .exceptionallyCompose(thrown ->
                    Failure.of(thrown).code() == Code.CONFLICT
                        ? accounts.get(Accounts.claims(account))
                        : failedFuture(thrown))
                .thenCompose(changed -> forOperator(changed, deadline)));
  }

  private static ApiTokenName.Builder request(Claims.Api account, String name) {
    return ApiTokenName.newBuilder()
        .setAccount(account.account())
        .setByTenant(account.isTenant())
        .setName(Names.check("an API token's name", name));
  }

  private CompletableFuture<Account> change(
      OrderMethod<ApiTokenName, Account> method, ApiTokenName.Builder request, Deadline deadline) {
    return sequencer
        .call(method, request.build(), deadline)
        .thenApply(changed -> {
          cache.learn(changed);
          return changed;
        });
  }

  private Optional<Minted> mint(Account account, String name, Powers powers) {
    return TokenLists.find(account.getApiTokens(), name)
        .map(record -> {
          Claims claims =
              new Claims.Api(
                  account.getId(),
                  account.getSlug(),
                  account.getLedgerShard(),
                  record.getSerial(),
                  powers);
          return new Minted(record, tokens.mint(claims, powers.expiresAtSeconds()));
        });
  }
}
