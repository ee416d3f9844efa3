package dev.flotilla.auth;

import dev.flotilla.catalog.Reaches;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Reach;
import java.util.List;
import java.util.Set;

/**
 * What an API token may do, to which databases, and until when. Any but {@link #FULL} make a narrow
 * token. Each check throws {@code FORBIDDEN}, and tells nothing of what exists.
 *
 * @param scopes none stands for all that fit the reach
 */
public record Powers(Set<Scope> scopes, Reach reach, long expiresAtSeconds) {
  public static final long NEVER = Long.MAX_VALUE;
  public static final Powers FULL = new Powers(Set.of(), Reaches.WHOLE, NEVER);

  /** Whether it may make every call, for as long as it lasts. */
  public boolean allowsAll() {
    return scopes.isEmpty() && Reaches.isWhole(reach);
  }

  public boolean allows(Scope scope) {
    return (scopes.isEmpty() || scopes.contains(scope)) && scope.fits(reach);
  }

  public List<String> scopeNames() {
    return scopes.stream().sorted().map(Scope::toString).toList();
  }

  public void require(Scope scope) {
    if (!allows(scope)) {
      throw lacking(scope);
    }
  }

  public Failure lacking(Scope scope) {
    if (!scope.fits(reach)) {
      return Code.FORBIDDEN.because("this call reaches beyond the API token's group or prefix");
    }
    return Code.FORBIDDEN.because(
        scope == Scope.API_TOKENS
            ? "an API token with scopes cannot make or revoke API tokens"
            : "the API token lacks the scope " + scope);
  }

  public void checkDatabase(String name) {
    if (!name.startsWith(reach.getPrefix())) {
      throw Code.FORBIDDEN.because(
          "the API token reaches only databases whose names start with " + reach.getPrefix());
    }
  }

  /** For a call about a group itself. A token with a prefix alone sees none. */
  public void checkGroup(String name) {
    if (!seesGroup(name)) {
      throw Code.FORBIDDEN.because("the API token does not reach that group");
    }
  }

  public boolean seesGroup(String name) {
    return Reaches.isWhole(reach) || reach.getGroup().equals(name);
  }

  /** For a group that databases are to be found or made in. */
  public void checkWithin(String group) {
    if (Reaches.hasGroup(reach)) {
      checkGroup(group);
    }
  }

  /** The part of its reach whose names start with {@code prefix}. */
  public Reach reachWithin(String prefix) {
    if (reach.getPrefix().startsWith(prefix)) {
      return reach;
    }
    checkDatabase(prefix);
    return reach.toBuilder().setPrefix(prefix).build();
  }

  /**
   * An idempotency key as it is kept, so that no token gets the answer to a call that reached
   * further. No caller's key has a line feed.
   */
  public String ownKey(String key) {
    return key.isEmpty() || Reaches.isWhole(reach)
        ? key
        : String.join("\n", reach.getGroup(), reach.getGroupId(), reach.getPrefix(), key);
  }
}
