package dev.flotilla.cli;

import dev.flotilla.bench.BenchCommand;
import dev.flotilla.check.CheckCommand;
import dev.flotilla.client.Reply;
import dev.flotilla.storage.StoreFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.concurrent.CompletionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The program's entry. It exits with 0, with 1 if the command failed, or with 2 on bad usage. */
@Command(
    name = "flotilla",
    description = "Run and use a fleet of small SQLite databases.",
    version = "flotilla 0.1.0",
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
    footerHeading = "%nExamples:%n",
    subcommands = {
      UpCommand.class,
      DownCommand.class,
      NodeCommand.class,
      BenchCommand.class,
      CheckCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setExpandAtFiles(false)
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
      case IOException _,
          IllegalArgumentException _,
          IllegalStateException _,
          StoreFailure _,
          Reply.FailedException _ ->
          report(command, String.valueOf(error.getMessage()));
      default -> error.printStackTrace(command.getErr());
    }
    return CommandLine.ExitCode.SOFTWARE;
  }

  private static void report(CommandLine command, String message) {
    command.getErr().println("error: " + message);
  }
}
