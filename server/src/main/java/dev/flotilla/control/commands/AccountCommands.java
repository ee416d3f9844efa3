package dev.flotilla.control.commands;

import static java.util.Objects.requireNonNull;

import dev.flotilla.catalog.AccountMap;
import dev.flotilla.catalog.CatalogMap;
import dev.flotilla.catalog.Generations;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.catalog.TokenLists;
import dev.flotilla.control.placement.Pins;
import dev.flotilla.control.placement.ShardChooser;
import dev.flotilla.control.sequencer.AdmittedCall;
import dev.flotilla.control.sequencer.Epoch;
import dev.flotilla.control.sequencer.Ids;
import dev.flotilla.control.sequencer.Sequencer;
import dev.flotilla.fleet.Role;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Account;
import dev.flotilla.wire.catalog.AccountState;
import dev.flotilla.wire.catalog.ApiToken;
import dev.flotilla.wire.catalog.ApiTokens;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.control.ApiTokenName;
import dev.flotilla.wire.control.CreateAccount;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.control.UpdateAccount;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Decides the changes to accounts and their groups. */
public final class AccountCommands {
  // An edge fetches an account with all of its groups and API tokens, so their numbers are bounded.
  private static final int MAX_GROUPS = 1_000;
  private static final int MAX_API_TOKENS = 100;

  private final Epoch epoch;
  private final CatalogMap map;
  private final AccountMap accounts;
  private final Sequencer sequencer;
  private final ShardChooser chooser;
  private final Pins pins;
  private final Suspensions suspensions;

  public AccountCommands(
      Epoch epoch, Sequencer sequencer, ShardChooser chooser, Pins pins, Suspensions suspensions) {
    this.suspensions = suspensions;
    this.pins = pins;
    this.epoch = epoch;
    this.map = epoch.log.map();
    this.accounts = map.accounts();
    this.sequencer = sequencer;
    this.chooser = chooser;
  }

  static Failure noSuchAccount() {
    return Code.NOT_FOUND.because("there is no such organization");
  }

  public void create(AdmittedCall<Account> request, CreateAccount create) {
    String slug = create.getSlug();
    Entry existing = accounts.account(slug);
    if (existing != null && existing.getAccount().getState() != AccountState.DELETED) {
      request.refuse(
          existing, Code.CONFLICT.because("an organization named " + slug + " already exists"));
      return;
    }
    Account.Builder account =
        Account.newBuilder()
            .setId(sequencer.nextSequence())
            .setSlug(slug)
            .setLedgerShard(chooser.ledger(create.getRegion()))
            .setApiTokens(
                withToken(
                    ApiTokens.getDefaultInstance(),
                    ApiToken.newBuilder().setName(TokenLists.DEFAULT_NAME)));
    if (create.hasStorageLimitBytes()) {
      account.setStorageLimitBytes(create.getStorageLimitBytes());
    }
    if (create.hasHistorySeconds()) {
      account.setHistorySeconds(create.getHistorySeconds());
    }
    if (!create.getRegion().isEmpty()) {
      pins.check(create.getRegion());
      account.setRegion(create.getRegion());
    }
    if (existing != null) {
      account.setPredecessor(existing.getAccount().getId());
    }
    save(request, account.build(), null);
    pins.add(account.build());
  }

  /** Appends an account's last entry. */
  void bury(AdmittedCall<Account> request, Account deleted, Entry earlier) {
    save(request, deleted, earlier);
    if (!deleted.getRegion().isEmpty()) {
      pins.onLifted();
    }
  }

  public void update(AdmittedCall<Account> request, UpdateAccount update) {
    if (suspensions.refuses(request, update.getAccount(), update.getByTenant())) {
      return;
    }
    Entry existing = live(update.getAccount());
    if (existing == null) {
      request.refuse(accounts.account(update.getAccount()), noSuchAccount());
      return;
    }
    Account.Builder account = existing.getAccount().toBuilder();
    if (update.hasStorageLimitBytes()) {
      account.setStorageLimitBytes(update.getStorageLimitBytes());
    } else if (!update.getKeepStorageLimit()) {
      account.clearStorageLimitBytes();
    }
    if (update.hasHistorySeconds()) {
      account.setHistorySeconds(update.getHistorySeconds());
    }
    if (update.hasAcceptPushes()) {
      account.setAcceptPushes(update.getAcceptPushes());
    }
    if (update.hasSuspended()) {
      account.setState(update.getSuspended() ? AccountState.SUSPENDED : AccountState.OPEN);
    }
    LimitChanges.apply(update.getLimits(), account.getLimits())
        .ifPresentOrElse(
            limits ->
                account.setLimits(limits).setLimitedAtMillis(epoch.context.loop().wallMillis()),
            account::clearLimits);
    save(request, account.build(), existing);
    suspensions.onChanged(account.getId());
  }

  public void createToken(AdmittedCall<Account> request, ApiTokenName wanted) {
    String name = wanted.getName();
    changeTokens(
        request,
        wanted,
        all -> {
          ApiToken terms = wanted.getTerms();
          checkFounded(wanted.getAccount(), all, terms);
          ApiTokens tokens = withRoomFor(all, name);
          if (TokenLists.find(tokens, name).isPresent()) {
            throw Code.CONFLICT.because("an API token named " + name + " already exists");
          }
          // The operator's way in does not count, so that a full list cannot shut it.
          if (tokens.getLiveCount() >= MAX_API_TOKENS && !name.equals(TokenLists.DEFAULT_NAME)) {
            throw Code.BLOCKED.because(
                "an organization can have " + MAX_API_TOKENS + " API tokens; revoke one first");
          }
          return withToken(tokens, terms.toBuilder().setName(name));
        });
  }

  /** A token must not outlive its minter or its group, whose ends may have come just before. */
  private void checkFounded(long account, ApiTokens tokens, ApiToken terms) {
    if (terms.hasMintedBy() && TokenLists.isRevoked(tokens, terms.getMintedBy())) {
      throw Code.UNAUTHORIZED.because("the API token has been revoked");
    }
    Reach reach = terms.getReach();
    if (Reaches.hasGroup(reach) && groupWithin(account, reach.getGroup(), reach) == null) {
      throw noSuchGroup(reach.getGroup());
    }
  }

  private @Nullable Group groupWithin(long account, String name, Reach reach) {
    Group group = accounts.group(account, name);
    return group != null && Reaches.admits(reach, group) ? group : null;
  }

  /** An expired token goes only when it is in the way, so a clock that jumps revokes few. */
  private ApiTokens withRoomFor(ApiTokens tokens, String name) {
    long nowMillis = epoch.context.loop().wallMillis();
    boolean isFull = tokens.getLiveCount() >= MAX_API_TOKENS;
    return TokenLists.without(
        tokens,
        it -> TokenLists.hasExpired(it, nowMillis) && (isFull || it.getName().equals(name)));
  }

  public void revokeToken(AdmittedCall<Account> request, ApiTokenName revoked) {
    String name = revoked.getName();
    changeTokens(
        request,
        revoked,
        tokens ->
            TokenLists.withOffspring(
                    tokens, it -> !revoked.hasWithin() || it.getSerial() == revoked.getWithin())
                .stream()
                .filter(token -> token.getName().equals(name))
                .findFirst()
                .map(token -> TokenLists.without(tokens, token::equals))
                .orElseThrow(() -> Code.NOT_FOUND.because("there is no API token named " + name)));
  }

  private ApiTokens withToken(ApiTokens tokens, ApiToken.Builder token) {
    return TokenLists.with(tokens, token.setCreatedAtMillis(epoch.context.loop().wallMillis()));
  }

  /** {@code change} refuses by throwing. */
  private void changeTokens(
      AdmittedCall<Account> request, ApiTokenName call, UnaryOperator<ApiTokens> change) {
    long id = call.getAccount();
    if (suspensions.refuses(request, id, call.getByTenant())) {
      return;
    }
    Entry existing = live(id);
    if (existing == null) {
      request.refuse(accounts.account(id), noSuchAccount());
      return;
    }
    Account.Builder account = existing.getAccount().toBuilder();
    try {
      account.setApiTokens(change.apply(account.getApiTokens()));
    } catch (Failure refusal) {
      request.refuse(existing, refusal);
      return;
    }
    save(request, account.build(), existing);
  }

  /** The last entry about an account that can still be changed. */
  private @Nullable Entry live(long id) {
    Entry entry = accounts.account(id);
    return entry == null || AccountMap.isGoing(entry.getAccount()) ? null : entry;
  }

  static void save(AdmittedCall<Account> request, Account account, @Nullable Entry earlier) {
    request.carryOut(
        Sequencer.replacing(earlier).setAccount(account).setShard(account.getLedgerShard()),
        account);
  }

  public void createGroup(AdmittedCall<Group> request, CreateGroup wanted) {
    if (suspensions.refuses(request, wanted.getAccount(), wanted.getByTenant())) {
      return;
    }
    String name = wanted.getName();
    List<String> sites = epoch.context.topology().sitesWith(Role.HOST);
    if (!wanted.getLocation().isEmpty() && !sites.contains(wanted.getLocation())) {
      throw Code.BAD_REQUEST.because("the location must be one of " + String.join(", ", sites));
    }
    Entry latest = accounts.groupEntry(wanted.getAccount(), name);
    if (live(wanted.getAccount()) == null) {
      request.refuse(accounts.account(wanted.getAccount()), noSuchAccount());
    } else if (accounts.group(wanted.getAccount(), name) != null) {
      request.refuse(latest, Code.CONFLICT.because("a group named " + name + " already exists"));
    } else if (accounts.groups(wanted.getAccount()).size() >= MAX_GROUPS) {
      request.refuse(
          null, Code.BLOCKED.because("an organization can have " + MAX_GROUPS + " groups"));
    } else {
      if (!wanted.getLocation().isEmpty()) {
        pins.check(epoch.context.topology().regionOf(wanted.getLocation()));
      }
      Group group =
          Group.newBuilder()
              .setAccount(wanted.getAccount())
              .setName(name)
              .setLocation(wanted.getLocation())
              .setId(Ids.random(epoch.context.random()))
              .build();
      save(request, Entry.newBuilder().setGroupCreated(group), group);
      pins.add(group);
    }
  }

  public void rotateGroup(AdmittedCall<Group> request, RotateGroup rotate) {
    if (suspensions.refuses(request, rotate.getAccount(), rotate.getByTenant())) {
      return;
    }
    Entry latest = accounts.groupEntry(rotate.getAccount(), rotate.getName());
    Group group = groupWithin(rotate.getAccount(), rotate.getName(), rotate.getReach());
    if (group == null || live(rotate.getAccount()) == null) {
      request.refuse(latest, noSuchGroup(rotate.getName()));
    } else {
      Group rotated =
          group.toBuilder()
              .setSequence(sequencer.nextSequence())
              .setTokenGeneration(
                  Generations.after(group.getTokenGeneration(), sequencer.nextSequence()))
              .build();
      save(request, Sequencer.replacing(latest).setGroupCreated(rotated), rotated);
    }
  }

  public void deleteGroup(AdmittedCall<Group> request, DeleteGroup delete) {
    if (suspensions.refuses(request, delete.getAccount(), delete.getByTenant())) {
      return;
    }
    String name = delete.getName();
    if (name.equals(AccountMap.DEFAULT_GROUP)) {
      throw Code.BAD_REQUEST.because("the default group cannot be deleted");
    }
    Entry latest = accounts.groupEntry(delete.getAccount(), name);
    if (latest == null || latest.hasGroupDeleted()) {
      request.refuse(latest, noSuchGroup(name));
    } else if (map.hasDatabases(latest.getGroupCreated())) {
      request.refuse(latest, Code.CONFLICT.because("the group " + name + " still has databases"));
    } else {
      Group group = latest.getGroupCreated();
      revokeTokensOf(request, group);
      save(request, Sequencer.replacing(latest).setGroupDeleted(group), group);
      if (!group.getLocation().isEmpty()) {
        pins.onLifted();
      }
    }
  }

  private void revokeTokensOf(AdmittedCall<Group> request, Group group) {
    Entry owner = requireNonNull(accounts.account(group.getAccount()));
    Account account = owner.getAccount();
    ApiTokens left =
        TokenLists.without(
            account.getApiTokens(), it -> it.getReach().getGroupId().equals(group.getId()));
    if (!left.equals(account.getApiTokens())) {
      var _ =
          request.append(
              Sequencer.replacing(owner)
                  .setAccount(account.toBuilder().setApiTokens(left))
                  .setShard(account.getLedgerShard()));
    }
  }

  /** The ledger shard keeps an account's groups for the routing replicas that are cut off. */
  private void save(AdmittedCall<Group> request, Entry.Builder change, Group group) {
    Account owner = requireNonNull(accounts.account(group.getAccount())).getAccount();
    request.carryOut(change.setShard(owner.getLedgerShard()), group);
  }

  private static Failure noSuchGroup(String name) {
    return Code.NOT_FOUND.because("there is no group " + name);
  }
}
