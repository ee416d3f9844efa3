package dev.flotilla.edge.manage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Tokens;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.OrderMethod;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.control.ApiTokenName;
import java.util.List;
import java.util.Optional;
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

  private final SequencerClient sequencer;
  private final Accounts accounts;
  private final Tokens tokens;
  private final AccountCache cache;

  ApiTokenRegistry(
      SequencerClient sequencer, Accounts accounts, Tokens tokens, AccountCache cache) {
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

  public CompletableFuture<List<ApiToken>> list(Claims.Api account) {
    return accounts.get(account).thenApply(found -> found.getApiTokens().getLiveList());
  }

  public CompletableFuture<Minted> create(Claims.Api account, String name, Deadline deadline) {
    return change(ControlCalls.CREATE_API_TOKEN, account, name, deadline)
        .thenApply(changed -> mint(changed, name).orElseThrow());
  }

  /** It holds here at once, and on other edges within a few seconds. */
  public CompletableFuture<?> revoke(Claims.Api account, String name, Deadline deadline) {
    return change(ControlCalls.REVOKE_API_TOKEN, account, name, deadline);
  }

  /** The token named {@code default}, which is made anew if it has been revoked. */
  public CompletableFuture<String> forOperator(Account account, Deadline deadline) {
    cache.learn(account);
    String name = TokenLists.DEFAULT_NAME;
    return mint(account, name)
        .map(minted -> completedFuture(minted.jwt()))
        .orElseGet(() ->
            change(ControlCalls.CREATE_API_TOKEN, Accounts.claims(account), name, deadline)
                .exceptionallyCompose(thrown ->
                    Failure.of(thrown).code() == Code.CONFLICT
                        ? accounts.get(Accounts.claims(account))
                        : failedFuture(thrown))
                .thenCompose(changed -> forOperator(changed, deadline)));
  }

  private CompletableFuture<Account> change(
      OrderMethod<ApiTokenName, Account> method,
      Claims.Api account,
      String name,
      Deadline deadline) {
    ApiTokenName request =
        ApiTokenName.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setName(Names.check("an API token's name", name))
            .build();
    return sequencer
        .call(method, request, deadline)
        .thenApply(changed -> {
          cache.learn(changed);
          return changed;
        });
  }

  private Optional<Minted> mint(Account account, String name) {
    return TokenLists.find(account.getApiTokens(), name)
        .map(record -> {
          Claims claims =
              new Claims.Api(
                  account.getId(), account.getSlug(), account.getLedgerShard(), record.getSerial());
          return new Minted(record, tokens.mint(claims, Optional.empty()));
        });
  }
}
