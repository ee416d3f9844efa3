package dev.flotilla.sim.fleet.workload;

import dev.flotilla.edge.locate.DatabaseName;
import dev.flotilla.edge.query.Access;
import dev.flotilla.wire.shard.Grant;

/**
 * Where a query is sent.
 *
 * @param life the database of a database token, or null for a group token, which goes by name
 * @param generation of a database token
 * @param key an idempotency key, or empty
 */
public record Target(Name name, Life life, int generation, String key) {
  public static Target byName(Name name) {
    return new Target(name, null, 0, "");
  }

  public static Target byToken(Life life) {
    return new Target(life.name, life, life.generation, "");
  }

  Target withKey(String newKey) {
    return new Target(name, life, generation, newKey);
  }

  Target withFirstToken() {
    return new Target(name, life, 0, key);
  }

  Access access() {
    long account = name.tenant.claims.account();
    Grant.Builder grant = Grant.newBuilder().setAccount(account);
    DatabaseName key = new DatabaseName(account, name.text);
    return life == null
        ? new Access(key, grant.setGroup("default").build(), null, 0)
        : new Access(key, grant.setTokenGeneration(generation).build(), life.route, 0);
  }

  @Override
  public String toString() {
    return life == null ? name.toString() : life.toString();
  }
}
