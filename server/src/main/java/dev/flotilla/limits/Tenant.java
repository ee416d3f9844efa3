package dev.flotilla.limits;

/**
 * Whom a node charges for something that it shares: one database of one account.
 *
 * @param database tells it from the account's others. An edge knows its name, and a host its id.
 */
public record Tenant(long account, String database) {
  /** For what an account does apart from any one database. */
  public static Tenant of(long account) {
    return new Tenant(account, "");
  }
}
