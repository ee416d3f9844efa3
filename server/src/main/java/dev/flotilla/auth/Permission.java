package dev.flotilla.auth;

import com.google.common.base.Ascii;
import dev.flotilla.protocol.TableAction;
import dev.flotilla.runtime.Failure;
import dev.flotilla.runtime.Failure.Code;
import dev.flotilla.wire.shard.TableRules;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One rule of a mint's {@code fine_grained_permissions}, as Turso spells it.
 *
 * @param t the tables, or null for all
 * @param a the actions
 */
public record Permission(@Nullable List<@Nullable String> t, @Nullable List<@Nullable String> a) {
  /** A token has to fit in a request's headers. */
  private static final int MAX_RULES_BYTES = 2048;

  /** Adds rules up. No list may be empty, since that could be meant as "all" or as "none". */
  public static TableRules sum(List<@Nullable Permission> permissions) {
    if (permissions.isEmpty()) {
      throw refuse("is empty; leave it out for a token that reaches every table");
    }
    TableRules.Builder rules = TableRules.newBuilder();
    for (Permission permission : permissions) {
      if (permission == null) {
        throw refuse("has a rule that is null");
      }
      permission.addTo(rules);
    }
    TableRules sum = rules.build();
    if (sum.getSerializedSize() > MAX_RULES_BYTES) {
      throw refuse("names too many tables: their names must fit in " + MAX_RULES_BYTES + " bytes");
    }
    return sum;
  }

  private void addTo(TableRules.Builder rules) {
    if (a == null || a.isEmpty()) {
      throw refuse("has a rule with no action in \"a\"");
    }
    int actions = 0;
    for (String action : a) {
      actions |= parse(action).bit;
    }
    if (t == null) {
      rules.setOnAll(rules.getOnAll() | actions);
      return;
    }
    if (t.isEmpty()) {
      throw refuse("has a rule with no table in \"t\"; null stands for all tables");
    }
    for (String table : t) {
      if (table == null || table.isEmpty() || table.chars().anyMatch(Character::isISOControl)) {
        throw refuse("has a table's name that is empty, or has a control character");
      }
      String name = Ascii.toLowerCase(table);
      rules.putOnTable(name, rules.getOnTableOrDefault(name, 0) | actions);
    }
  }

  private static TableAction parse(@Nullable String name) {
    return Arrays.stream(TableAction.values())
        .filter(action -> action.toString().equals(name))
        .findFirst()
        .orElseThrow(() ->
            refuse(
                "has the unknown action \"%s\"; the actions are %s"
                    .formatted(name, Arrays.toString(TableAction.values()))));
  }

  private static Failure refuse(String problem) {
    return Code.BAD_REQUEST.because("\"fine_grained_permissions\" " + problem);
  }
}
