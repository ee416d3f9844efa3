package dev.flotilla.cli.apps;

import static com.google.common.base.Preconditions.checkArgument;

import dev.flotilla.sql.sandbox.Pragmas;
import dev.flotilla.sql.text.ForeignKeysPragma;
import dev.flotilla.sql.text.PragmaSetting;
import dev.flotilla.sql.text.SqlTokens;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Each call of a tool has a connection of its own, so this refuses a PRAGMA that is for later. */
final class AgentPragmas {
  /** The settings that no statement of the call follows, unless they undo one that was used. */
  private final Set<String> unused = new LinkedHashSet<>();

  private final Set<String> used = new HashSet<>();
  private boolean leavesKeysOff;

  private AgentPragmas(List<String> scripts) {
    for (String script : scripts) {
      SqlTokens tokens = SqlTokens.ofStatement(script);
      do {
        read(tokens);
      } while (tokens.skipStatement());
    }
  }

  /** For a job's script, which has foreign keys off whatever it says. */
  static void checkMigration(String script) {
    new AgentPragmas(List.of(script)).checkAllAreUsed();
  }

  static void checkStatements(List<String> statements) {
    AgentPragmas call = new AgentPragmas(statements);
    checkArgument(
        !call.leavesKeysOff,
        "nothing was run: PRAGMA foreign_keys = OFF would end with this call, and later ones could"
            + " delete child rows. To have the keys off, send the whole change to the tool"
            + " migrate");
    call.checkAllAreUsed();
  }

  private void checkAllAreUsed() {
    checkArgument(
        unused.isEmpty(),
        "nothing was run: PRAGMA %s would end with this call. Send it in one call with the"
            + " statements that need it, and before them",
        String.join(" and ", unused));
  }

  private void read(SqlTokens statement) {
    if (statement.isAt("PRAGMA")) {
      PragmaSetting.at(statement).ifPresent(this::onSetting);
    } else if (!statement.isAt("")) {
      used.addAll(unused);
      unused.clear();
    }
  }

  private void onSetting(PragmaSetting setting) {
    String name = setting.name();
    if (name.equals(ForeignKeysPragma.NAME)) {
      leavesKeysOff = !ForeignKeysPragma.ON.contains(setting.value());
      var _ = leavesKeysOff ? unused.add(name) : unused.remove(name);
    } else if (Pragmas.endsWithStream(name) && !used.contains(name)) {
      unused.add(name);
    }
  }
}
