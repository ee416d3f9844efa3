package dev.flotilla.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.TableRules;
import java.util.TreeMap;

/** Tells tokens apart by their rules for tables, so that none gets what another has left. */
public final class TableScope {
  /** The scope of a token with no such rules. */
  public static final long WHOLE_DATABASE = 0;

  private TableScope() {}

  public static long of(Grant grant) {
    if (!grant.hasTableRules()) {
      return WHOLE_DATABASE;
    }
    TableRules rules = grant.getTableRules();
    Hasher hasher = Hashing.sha256().newHasher().putInt(rules.getOnAll());
    new TreeMap<>(rules.getOnTableMap())
        .forEach((table, actions) ->
            hasher.putInt(table.length()).putString(table, UTF_8).putInt(actions));
    return hasher.hash().asLong() | 1;
  }
}
