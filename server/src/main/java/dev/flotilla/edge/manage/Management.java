package dev.flotilla.edge.manage;

import dev.flotilla.auth.AdminToken;
import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Locator;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.fleet.NodeContext;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.runtime.Loop;
import dev.flotilla.usage.Quotas;
import dev.flotilla.wire.usage.Standing;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The management API. Use it on the loop only. A call throws a failure for bad arguments, and
 * otherwise reports through its future.
 */
public final class Management {

  private final Loop loop;

  private final AdminToken adminToken;
  private final Tokens tokens;
  private final Accounts accounts;
  private final ApiTokenRegistry apiTokens;
  private final Groups groups;
  private final Databases databases;
  private final RestoreCalls restores;
  private final CheckpointCalls checkpoints;
  private final Fleet fleet;
  private final RegionRestores regionRestores;
  private final Finder finder;
  private final Bills bills;
  private final Quotas quotas;

  public Management(
      NodeContext context,
      AdminToken adminToken,
      Tokens tokens,
      Reads reads,
      Locator locator,
      AccountCache cache,
      Quotas quotas) {
    SequencerClient sequencer = new SequencerClient(context, reads.shards().directory());
    this.loop = context.loop();
    this.adminToken = adminToken;
    this.tokens = tokens;
    this.quotas = quotas;
    this.fleet = new Fleet(context, reads, sequencer);
    this.regionRestores = new RegionRestores(context, reads, sequencer);
    this.bills = new Bills(reads);
    this.finder = new Finder(reads);
    this.accounts = new Accounts(sequencer, reads, cache);
    this.apiTokens = new ApiTokenRegistry(context.loop(), sequencer, accounts, tokens, cache);
    this.groups = new Groups(sequencer, reads, tokens, fleet, cache);
    this.restores = new RestoreCalls(context, reads, locator);
    this.checkpoints = new CheckpointCalls(context, reads, locator);
    this.databases =
        new Databases(
            context,
            sequencer,
            reads,
            locator,
            new Branches(context, reads, locator, cache),
            tokens,
            quotas);
  }

  public boolean isOperator(String token) {
    return adminToken.matches(token);
  }

  /**
   * Throws a failure unless {@code token} was made as some account's API token. Whether it still is
   * one is for {@link ApiTokenRegistry#checkLive}.
   */
  public Claims.Api authorize(String token) {
    if (tokens.verify(token) instanceof Claims.Api account) {
      return account;
    }
    throw Code.FORBIDDEN.because(
        "this call needs the organization's API token, and not one for queries");
  }

  /** The name of a monthly quota that the account has used up, by what this edge last heard. */
  public Optional<String> usedUpQuota(long account) {
    return Optional.ofNullable(quotas.standing(account))
        .map(Standing::getExcess)
        .filter(excess -> excess.getUntilMillis() > loop.wallMillis())
        .map(excess -> excess.getQuota().isEmpty() ? "rows_written" : excess.getQuota());
  }

  /** By what this edge last heard. */
  public void checkNotSuspended(Claims.Api account) {
    quotas.checkNotSuspended(account.account());
  }

  /**
   * Like {@link #checkNotSuspended}, but an edge that has just started or been paused first asks
   * the ledger.
   */
  public CompletableFuture<Void> checkNotSuspendedNow(Claims.Api account) {
    return quotas
        .isOverLimitNow(account.account(), account.ledgerShard())
        .thenRun(() -> checkNotSuspended(account));
  }

  public RestoreCalls restores() {
    return restores;
  }

  public CheckpointCalls checkpoints() {
    return checkpoints;
  }

  public Accounts accounts() {
    return accounts;
  }

  public ApiTokenRegistry apiTokens() {
    return apiTokens;
  }

  public Groups groups() {
    return groups;
  }

  public Databases databases() {
    return databases;
  }

  public Bills bills() {
    return bills;
  }

  public Finder finder() {
    return finder;
  }

  public RegionRestores regionRestores() {
    return regionRestores;
  }

  public Fleet fleet() {
    return fleet;
  }
}
