package dev.flotilla.edge.manage;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.TokenTerms;
import dev.flotilla.auth.Tokens;
import dev.flotilla.catalog.Reaches;
import dev.flotilla.edge.locate.AccountCache;
import dev.flotilla.edge.locate.Names;
import dev.flotilla.edge.locate.Reads;
import dev.flotilla.protocol.ControlCalls;
import dev.flotilla.protocol.RoutingCalls;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Group;
import dev.flotilla.wire.control.CreateGroup;
import dev.flotilla.wire.control.DeleteGroup;
import dev.flotilla.wire.control.RotateGroup;
import dev.flotilla.wire.routing.AccountQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An account's groups. A group scopes tokens, and can pin its databases to a site. */
public final class Groups {

  private final SequencerClient sequencer;
  private final Reads reads;
  private final Tokens tokens;
  private final Fleet fleet;
  private final AccountCache cache;

  Groups(SequencerClient sequencer, Reads reads, Tokens tokens, Fleet fleet, AccountCache cache) {
    this.sequencer = sequencer;
    this.reads = reads;
    this.tokens = tokens;
    this.fleet = fleet;
    this.cache = cache;
  }

  /** With an empty location, each database goes near the edge that took its create. */
  public CompletableFuture<Group> create(
      Claims.Api account, String name, String location, Deadline deadline) {
    if (!location.isEmpty() && !fleet.locations().containsKey(location)) {
      throw Code.BAD_REQUEST.because(
          "location must be one of " + String.join(", ", fleet.locations().keySet()));
    }
    return sequencer.call(
        ControlCalls.CREATE_GROUP,
        CreateGroup.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setName(checkName(name))
            .setLocation(location)
            .build(),
        deadline);
  }

  public CompletableFuture<Group> delete(Claims.Api account, String name, Deadline deadline) {
    return sequencer.call(
        ControlCalls.DELETE_GROUP,
        DeleteGroup.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setName(checkName(name))
            .build(),
        deadline);
  }

  /** The groups in which the caller can have databases. */
  public CompletableFuture<List<Group>> list(Claims.Api account) {
    AccountQuery query =
        AccountQuery.newBuilder().setId(account.account()).setAfterRound(true).build();
    return reads
        .fromRouting(RoutingCalls.ACCOUNT, query)
        .thenApply(view ->
            view.getGroupsList().stream()
                .filter(it -> Reaches.admits(account.reach(), it))
                .toList());
  }

  public CompletableFuture<Group> get(Claims.Api account, String name) {
    checkName(name);
    return list(account)
        .thenApply(groups ->
            groups.stream()
                .filter(group -> group.getName().equals(name))
                .findFirst()
                .orElseThrow(() -> Code.NOT_FOUND.because("there is no group named " + name)));
  }

  public CompletableFuture<String> token(Claims.Api account, String name, TokenTerms terms) {
    return get(account, name)
        .thenApply(group ->
            tokens.mint(
                new Claims.ForGroup(
                    account.account(),
                    account.slug(),
                    name,
                    group.getId(),
                    group.getTokenGeneration(),
                    terms.readOnly(),
                    terms.tableRules(),
                    terms.foreignKeysOff()),
                tokens.expiry(terms.lifetime(), account.powers())));
  }

  /** Voids the group's tokens: here at once, and on other edges within a few seconds. */
  public CompletableFuture<Void> rotate(Claims.Api account, String name, Deadline deadline) {
    RotateGroup.Builder request =
        RotateGroup.newBuilder()
            .setAccount(account.account())
            .setByTenant(account.isTenant())
            .setName(checkName(name));
    account.narrow(request::setReach);
    return sequencer
        .call(ControlCalls.ROTATE_GROUP, request.build(), deadline)
        .thenAccept(cache::learn);
  }

  static String checkName(String name) {
    return Names.check("a group's name", name);
  }
}
