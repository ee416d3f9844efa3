package dev.flotilla.sql.connection;

import dev.flotilla.sql.sandbox.Needs;
import dev.flotilla.sql.sandbox.Traits.Kind;
import dev.flotilla.sqlite.Connection;
import dev.flotilla.sqlite.program.Footprint;
import dev.flotilla.wire.shard.TableRules;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides whether a compiled statement may run now, in this transaction and with this token. */
final class StatementCheck {
  private final Sandbox sandbox;
  private final Freshness freshness;
  private final Definitions definitions;
  private final Transaction transaction;
  private final RightsCheck rights;

  /** Whether this connection has made a definition that calls a JSON function. */
  private boolean hasDefinedJson;

  StatementCheck(
      Connection connection,
      Sandbox sandbox,
      Freshness freshness,
      Definitions definitions,
      Transaction transaction) {
    this.sandbox = sandbox;
    this.freshness = freshness;
    this.definitions = definitions;
    this.transaction = transaction;
    this.rights = new RightsCheck(connection, sandbox, freshness, definitions);
  }

  /**
   * Throws if the statement may not run. Gives the check of its functions' own queries, which only
   * a token for tables has.
   */
  @Nullable Consumer<Footprint> check(Prepared prepared) {
    transaction.checkTakes(prepared.kind());
    if (prepared.kind() != Kind.ROLLBACK) {
      sandbox.terms().checkBeforeStatement();
      sandbox.database().checkTemporaryEdition();
    }
    if (sandbox.guard().tiesStream() && prepared.definesTemporaryPattern()) {
      sandbox.database().onTemporaryPattern();
    }
    if (prepared.needsWorker() || (prepared.isSlow() && !sandbox.terms().isAwaited())) {
      sandbox.terms().beforeLongWork();
    }
    Consumer<Footprint> innerCheck = checkRights(prepared);
    checkJsonIndexes(prepared);
    return innerCheck;
  }

  private void checkJsonIndexes(Prepared prepared) {
    hasDefinedJson |= prepared.kind() == Kind.DEFINE && prepared.traits().usesJson();
    boolean mayMatter =
        freshness.schema().mayEmbedJson()
            || ((hasDefinedJson || prepared.traits().usesJson())
                && (freshness.isAheadOfSchema() || sandbox.guard().tiesStream()));
    if (mayMatter && prepared.kind().changesRows() && !prepared.keepsIndexesSound()) {
      sandbox.terms().beforeLongWork();
      // A migration's own definitions are far quicker to read than the programs of its writes.
      if (freshness.hasDefinedInMain() && !transaction.whileCompiling(definitions::mayEmbedJson)) {
        return;
      }
      var _ =
          transaction.whileCompiling(() -> {
            JsonIndexCheck.check(prepared, definitions);
            return true;
          });
      prepared.setKeepsIndexesSound();
    }
  }

  private @Nullable Consumer<Footprint> checkRights(Prepared prepared) {
    TableRules rules = sandbox.terms().tableRules();
    if (rules == null || prepared.kind().controlsTransaction()) {
      return null;
    }
    Needs needs = transaction.whileCompiling(() -> rights.check(prepared, rules));
    return query -> needs.checkInnerQuery(rules, query);
  }
}
