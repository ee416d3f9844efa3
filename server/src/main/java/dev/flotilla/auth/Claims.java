package dev.flotilla.auth;

import dev.flotilla.catalog.Reaches;
import dev.flotilla.wire.catalog.Reach;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.Grant;
import dev.flotilla.wire.shard.TableRules;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a token says of its bearer. A rotation raises a generation, which voids earlier tokens. */
public sealed interface Claims {
  long account();

  String slug();

  /** How many names its lists and maps have. Each takes far more heap than its text. */
  default int names() {
    return switch (this) {
      case Api _ -> 0;
      case ForDatabase database -> namesIn(database.tableRules());
      case ForGroup group -> namesIn(group.tableRules());
      case User user -> user.changes().size() + user.identity().claims().size();
      case AppKey key -> key.changes().size() + key.issuer().claims().size();
    };
  }

  private static int namesIn(@Nullable TableRules rules) {
    return rules == null ? 0 : rules.getOnTableCount();
  }

  /**
   * Manages an account. It cannot run SQL, but can mint the tokens that do.
   *
   * @param serial which of the account's API tokens this is
   */
  record Api(long account, String slug, int ledgerShard, long serial, Powers powers)
      implements Claims {
    private static final long NO_SERIAL = -1;

    /** As the token that the account was born with has them. */
    public Api(long account, String slug, int ledgerShard) {
      this(account, slug, ledgerShard, 0, Powers.FULL);
    }

    /** For the operator, who acts in the account with none of its tokens. */
    public static Api ofOperator(long account, String slug, int ledgerShard) {
      return new Api(account, slug, ledgerShard, NO_SERIAL, Powers.FULL);
    }

    public boolean isTenant() {
      return serial != NO_SERIAL;
    }

    public Reach reach() {
      return powers.reach();
    }

    /** Gives a message the reach, unless that is whole. The message is then as level 5 has it. */
    public void narrow(Consumer<Reach> message) {
      if (!Reaches.isWhole(reach())) {
        message.accept(reach());
      }
    }

    /** What a database's object is told of the caller. */
    public Grant.Builder grant() {
      Grant.Builder grant = Grant.newBuilder().setAccount(account);
      narrow(grant::setReach);
      return grant;
    }
  }

  /** Runs SQL in one database, and never in a later one of the same name. */
  record ForDatabase(
      long account,
      String slug,
      String name,
      Route route,
      int generation,
      boolean readOnly,
      @Nullable TableRules tableRules,
      boolean foreignKeysOff)
      implements Claims {
    public ForDatabase limitedTo(TableRules rules) {
      return new ForDatabase(
          account, slug, name, route, generation, readOnly, rules, foreignKeysOff);
    }
  }

  /** Calls one database's stored operations, and runs no SQL of its own. */
  sealed interface ForEndUser extends Claims {
    /** It has no rules for tables. */
    ForDatabase database();

    /** The tables of whose commits it may hear, in lower case. */
    List<String> changes();

    @Override
    default long account() {
      return database().account();
    }

    @Override
    default String slug() {
      return database().slug();
    }
  }

  /** Calls them as one user. */
  record User(ForDatabase database, List<String> changes, EndUser identity) implements ForEndUser {}

  /** An app key may be published. It calls those that are for anyone, and signs users in. */
  record AppKey(ForDatabase database, List<String> changes, Issuer issuer) implements ForEndUser {}

  /** Runs SQL in the databases of one group, and never in those of a later one of its name. */
  record ForGroup(
      long account,
      String slug,
      String group,
      String groupId,
      int generation,
      boolean readOnly,
      @Nullable TableRules tableRules,
      boolean foreignKeysOff)
      implements Claims {}
}
