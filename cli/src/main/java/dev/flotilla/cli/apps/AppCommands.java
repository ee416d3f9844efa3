package dev.flotilla.cli.apps;

import static java.util.Objects.requireNonNull;

import dev.flotilla.cli.Main;
import picocli.CommandLine;

/** Puts this package's commands in their places. */
public final class AppCommands implements Main.MoreCommands {
  @Override
  public void addTo(CommandLine root) {
    requireNonNull(root.getSubcommands().get("db")).addSubcommand(new CheckpointCommand());
    root.addSubcommand(new AppCommand()).addSubcommand(new McpCommand());
  }
}
