package dev.flotilla.edge.api.route;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.flotilla.auth.Claims;
import dev.flotilla.auth.Powers;
import dev.flotilla.edge.api.route.Endpoint.Trait;
import dev.flotilla.edge.manage.Management;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.audit.Caller;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds out who makes a call, and notes that for the audit list. Each method throws a refusal. */
public final class Callers {
  /** The parameter that names the account where the path does not. */
  static final String ORGANIZATION = "organization";

  private final Management management;

  public Callers(Management management) {
    this.management = management;
  }

  void admitOperator(ApiCall call) {
    if (!management.isOperator(call.token())) {
      throw Code.UNAUTHORIZED.because("this call needs the admin token");
    }
    call.audit().setCaller(Caller.OPERATOR);
  }

  /**
   * Takes the account's API token, or the admin token, with which an operator acts in their own
   * name. The rest of the check is for the node's loop.
   */
  Supplier<CompletableFuture<Claims.Api>> admitToAccount(ApiCall call) {
    Optional<String> named =
        Optional.ofNullable(call.placeholders().get("org")).or(() -> call.parameter(ORGANIZATION));
    if (management.isOperator(call.token())) {
      call.audit().setCaller(Caller.OPERATOR);
      String slug =
          named.orElseThrow(() ->
              Code.BAD_REQUEST.because("with the admin token, add the parameter \"organization\""));
      call.audit().setOrganization(slug);
      return () ->
          call.endpoint().method().equals("DELETE")
              ? management.accounts().identifyForRemoval(slug, call.deadline())
              : management.accounts().identify(slug);
    }
    Claims.Api account = management.authorize(call.token());
    if (named.filter(slug -> !slug.equals(account.slug())).isPresent()) {
      throw Code.FORBIDDEN.because("the token belongs to another organization");
    }
    call.audit().setOrganization(account.slug()).getApiTokenBuilder().setSerial(account.serial());
    call.request().admit(Tenant.of(account.account()));
    return () ->
        management
            .apiTokens()
            .checkLive(account)
            .thenCompose(name -> {
              call.audit().setCaller(Caller.ACCOUNT).getApiTokenBuilder().setName(name);
              checkPowers(account.powers(), call);
              return checkNotSuspended(account, call).thenApply(_ -> account);
            });
  }

  /** A call is closed to a narrow token unless its endpoint says what opens it. */
  private static void checkPowers(Powers powers, ApiCall call) {
    Endpoint endpoint = call.endpoint();
    if (powers.allowsAll() || endpoint.is(Trait.UNSCOPED)) {
      return;
    }
    if (endpoint.scopes().stream().noneMatch(powers::allows)) {
      throw endpoint.scopes().isEmpty()
          ? Code.FORBIDDEN.because("this call needs an API token with no scopes, group or prefix")
          : powers.lacking(endpoint.scopes().getFirst());
    }
    Optional.ofNullable(call.placeholders().get("name")).ifPresent(powers::checkDatabase);
    Optional.ofNullable(call.placeholders().get("group")).ifPresent(powers::checkGroup);
  }

  /** Whoever keeps a call's idempotency key has the last word on it, since it may be a repeat. */
  private CompletableFuture<Void> checkNotSuspended(Claims.Api account, ApiCall call) {
    Endpoint endpoint = call.endpoint();
    if (endpoint.is(Trait.KEYED) && !call.request().idempotencyKey().isEmpty()) {
      return completedFuture(null);
    }
    if (endpoint.is(Trait.SLOW)) {
      return management.checkNotSuspendedNow(account);
    }
    if (!endpoint.method().equals("GET")) {
      management.checkNotSuspended(account);
    }
    return completedFuture(null);
  }
}
