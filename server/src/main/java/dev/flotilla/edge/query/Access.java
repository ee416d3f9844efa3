package dev.flotilla.edge.query;

import static java.util.Objects.requireNonNull;

import dev.flotilla.auth.Tokens;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.limits.Tenant;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.Grant;
import org.jspecify.annotations.Nullable;

/**
 * Leave to query one database. It is worth keeping for a client's next query, because it remembers
 * where the database last answered. Its object and its group judge each query all the same.
 */
public final class Access {
  private static final int OWN_BYTES = 128;

  private final DatabaseName name;
  private final Tenant tenant;
  private final Grant grant;
  private final @Nullable Route route;
  private final int groupGeneration;
  private final Tokens.@Nullable Verified token;

  /** Once it is shared, only the node's loop writes it. */
  volatile @Nullable Route lastRoute;

  /** It is kept for its own last route. */
  private volatile @Nullable Access closingUnseen;

  /**
   * @param route carried by a database token; without one the name is looked up
   * @param groupGeneration of a group token
   */
  public Access(DatabaseName name, Grant grant, @Nullable Route route, int groupGeneration) {
    this(name, grant, route, groupGeneration, null);
  }

  Access(
      DatabaseName name,
      Grant grant,
      @Nullable Route route,
      int groupGeneration,
      Tokens.@Nullable Verified token) {
    this.name = name;
    this.tenant = new Tenant(name.account(), name.name());
    this.grant = grant;
    this.route = route;
    this.groupGeneration = groupGeneration;
    this.token = token;
  }

  /** Throws {@code UNAUTHORIZED} if its token has expired since. Any thread may call it. */
  public Access checkCurrent() {
    if (token != null) {
      token.checkCurrent();
    }
    return this;
  }

  /** The token that it was given for. Only an end user's calls need to ask. */
  public Tokens.Verified token() {
    return requireNonNull(token);
  }

  /** Roughly what it keeps of the heap, which is mostly its token's claims. */
  public int heapBytes() {
    return OWN_BYTES + (token == null ? 0 : token.heapBytes());
  }

  boolean hasExpired() {
    return token != null && token.hasExpired();
  }

  /** The same leave, for this one database even if its name passes to another. */
  public Access pinnedTo(Route database) {
    if (route != null && !route.getId().equals(database.getId())) {
      throw Code.FORBIDDEN.because("the token belongs to another database");
    }
    return new Access(name, grant, database, groupGeneration, token);
  }

  /** The same leave, for a client that cannot read an infinity. */
  public Access refusingInfinity() {
    return with(grant.toBuilder().setRefusesInfinity(true).build());
  }

  /** The same leave, for a pipeline whose stream the client's driver may close or leave next. */
  public Access closingUnseen() {
    Access kept = closingUnseen;
    if (kept == null) {
      kept = with(grant.toBuilder().setMayCloseUnseen(true).build());
      closingUnseen = kept;
    }
    return kept;
  }

  private Access with(Grant changed) {
    Access copy = new Access(name, changed, route, groupGeneration, token);
    copy.lastRoute = lastRoute;
    return copy;
  }

  /** Whether its rules for tables surely hide nothing that the other's show. */
  public boolean readsAsMuchAs(Access other) {
    return !grant.hasTableRules()
        || (other.grant.hasTableRules()
            && grant.getTableRules().equals(other.grant.getTableRules()));
  }

  public DatabaseName name() {
    return name;
  }

  public Tenant tenant() {
    return tenant;
  }

  public Grant grant() {
    return grant;
  }

  public @Nullable Route route() {
    return route;
  }

  public int groupGeneration() {
    return groupGeneration;
  }
}
