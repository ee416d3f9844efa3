package dev.flotilla.sim.fleet;

import dev.flotilla.edge.Queries.Access;
import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.wire.shard.Grant;

/**
 * Where a query is sent.
 *
 * @param life the database of a database token, or null for a group token, which goes by name
 * @param key an idempotency key, or empty
 */
record Target(Name name, Life life, String key) {
  static Target byName(Name name) {
    return new Target(name, null, "");
  }

  static Target byToken(Life life) {
    return new Target(life.name, life, "");
  }

  Target withKey(String newKey) {
    return new Target(name, life, newKey);
  }

  Access access() {
    long account = name.tenant.claims.account();
    Grant.Builder grant = Grant.newBuilder().setAccount(account);
    DatabaseName key = new DatabaseName(account, name.text);
    return life == null
        ? new Access(key, grant.setGroup("default").build(), null, 0)
        : new Access(key, grant.build(), life.route, 0);
  }

  @Override
  public String toString() {
    return life == null ? name.toString() : life.toString();
  }
}
