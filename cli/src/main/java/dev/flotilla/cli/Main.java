package dev.flotilla.cli;

import static java.util.Objects.requireNonNull;

import dev.flotilla.bench.BenchCommand;
import dev.flotilla.check.CheckCommand;
import dev.flotilla.cli.accounts.AuditCommand;
import dev.flotilla.cli.accounts.DbCommand;
import dev.flotilla.cli.accounts.GroupCommand;
import dev.flotilla.cli.accounts.OrgCommand;
import dev.flotilla.cli.accounts.TokenCommand;
import dev.flotilla.cli.accounts.UsageCommand;
import dev.flotilla.cli.apps.AppCommand;
import dev.flotilla.cli.apps.McpCommand;
import dev.flotilla.cli.data.ShellCommand;
import dev.flotilla.cli.fleet.FleetCommand;
import dev.flotilla.cli.fleet.RegionCommand;
import dev.flotilla.cli.fleet.ReleaseCommand;
import dev.flotilla.cli.fleet.ShardCommand;
import dev.flotilla.cli.fleet.StatusCommand;
import dev.flotilla.cli.fleet.TopCommand;
import dev.flotilla.cli.jobs.JobCommand;
import dev.flotilla.cli.jobs.MigrateCommand;
import dev.flotilla.cli.jobs.QueryCommand;
import dev.flotilla.cli.local.DownCommand;
import dev.flotilla.cli.local.NodeCommand;
import dev.flotilla.cli.local.UpCommand;
import dev.flotilla.cli.local.WarmCommand;
import dev.flotilla.cli.restore.BackupCommand;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.client.Reply;
import dev.flotilla.pages.DamagedPageException;
import dev.flotilla.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The program's entry. It exits with 0, with 1 if the command failed, or with 2 on bad usage. */
@Command(
    name = "flotilla",
    description = "Run and use a fleet of small SQLite databases.",
    versionProvider = Main.Version.class,
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    sortOptions = false,
    usageHelpWidth = 100,
    abbreviateSynopsis = true,
    synopsisHeading = "Usage: ",
    descriptionHeading = "%n",
    parameterListHeading = "%nArguments:%n",
    optionListHeading = "%nOptions:%n",
    commandListHeading = "%nCommands:%n",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      FleetCommand.class,
      NodeCommand.class,
      WarmCommand.class,
      OrgCommand.class,
      GroupCommand.class,
      DbCommand.class,
      ShellCommand.class,
      MigrateCommand.class,
      QueryCommand.class,
      JobCommand.class,
      TokenCommand.class,
      UsageCommand.class,
      StatusCommand.class,
      TopCommand.class,
      AuditCommand.class,
      BackupCommand.class,
      ShardCommand.class,
      RegionCommand.class,
      ReleaseCommand.class,
      BenchCommand.class,
      CheckCommand.class,
      AppCommand.class,
      McpCommand.class,
    })
public final class Main {
  /** The version in the jar's manifest. */
  static final class Version implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"flotilla " + Main.class.getPackage().getImplementationVersion()};
    }
  }

  private Main() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.ROOT); // Nothing that is stored or sent may depend on the machine's.
    if (arguments.length > 0 && arguments[0].equals("node")) {
      startNodeAlone(Arrays.copyOfRange(arguments, 1, arguments.length));
    }
    int status = commandLine().execute(arguments);
    // A PrintStream keeps its failures to itself.
    if (status == CommandLine.ExitCode.OK && System.out.checkError()) {
      System.err.println("error: the command ran, but its output could not be written");
      status = CommandLine.ExitCode.SOFTWARE;
    }
    System.exit(status);
  }

  /** Spares a node the reading of every command's annotations. Returns if it is not to start. */
  private static void startNodeAlone(String[] arguments) {
    CommandLine node = configure(new CommandLine(new NodeCommand()));
    try {
      node.parseArgs(arguments);
    } catch (ParameterException helpOrMistake) {
      return;
    }
    System.exit(node.execute(arguments));
  }

  public static CommandLine commandLine() {
    CommandLine root = new CommandLine(new Main());
    configure(root);
    // SQL may start with a comment. The command refuses the options that this lets through.
    requireNonNull(root.getSubcommands().get("shell")).setUnmatchedOptionsArePositionalParams(true);
    return root;
  }

  private static CommandLine configure(CommandLine root) {
    return root.setExpandAtFiles(false)
        .setParameterExceptionHandler((error, _) -> onBadUsage(error))
        .setExecutionExceptionHandler((error, command, _) -> onFailure(error, command));
  }

  private static int onBadUsage(ParameterException error) {
    CommandLine command = error.getCommandLine();
    if (error.getMessage() != null && error.getMessage().equals("Missing required subcommand")) {
      command.usage(command.getErr());
    } else {
      command.getErr().println("error: " + error.getMessage());
      UnmatchedArgumentException.printSuggestions(error, command.getErr());
      String name = command.getCommandSpec().qualifiedName();
      command.getErr().println("Run `" + name + " --help` for usage.");
    }
    return CommandLine.ExitCode.USAGE;
  }

  private static int onFailure(Throwable error, CommandLine command) {
    if ((error instanceof CompletionException || error instanceof UncheckedIOException)
        && error.getCause() != null) {
      return onFailure(error.getCause(), command);
    }
    switch (error) {
      case NoSuchFileException e -> report(command, e.getFile() + " does not exist");
      case AccessDeniedException e -> report(command, "no permission to use " + e.getFile());
      case FileAlreadyExistsException e -> report(command, e.getFile() + " is not a folder");
      case Reply.FailedException e -> report(command, Wording.explain(e.reply()));
      case IOException _,
          Failure _,
          DamagedPageException _,
          IllegalArgumentException _,
          IllegalStateException _,
          TypeConversionException _ ->
          report(command, String.valueOf(error.getMessage()));
      default -> error.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static void report(CommandLine command, String message) {
    command.getErr().println("error: " + message);
  }
}
