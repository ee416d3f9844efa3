package dev.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Prompt;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.client.AccountClient.Grant;
import dev.flotilla.runtime.SqlSplitter;
import dev.flotilla.storage.PrivateFiles;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.Parser;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.completer.StringsCompleter;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import picocli.CommandLine.UnmatchedArgumentException;

@Command(
    name = "shell",
    description = {
      "Run SQL on a database: at a prompt, from an argument, or from standard input.",
      "A script stops at its first error, and its open transaction is rolled back."
    },
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla shell shop",
      "  flotilla shell shop \"select count(*) from orders\" --json",
      "  flotilla shell shop < migration.sql"
    })
public final class ShellCommand implements Callable<Integer> {
  /** What the JVM makes of an argument's bytes that are not UTF-8. */
  private static final int UNDECODED = 0xFFFD;

  @Parameters(index = "0", paramLabel = "DB", description = "The database.")
  private String database;

  @Parameters(index = "1", arity = "0..1", paramLabel = "SQL", description = "Run this and exit.")
  private @Nullable String sql;

  @Mixin private LineEndOption lineEnds = new LineEndOption();
  @Mixin private Target target;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    for (String argument : List.of(database, Objects.toString(sql, ""))) {
      // With one line, such SQL would be all comment.
      if (argument.startsWith("-") && !argument.contains("\n")) {
        throw new UnmatchedArgumentException(spec.commandLine(), List.of(argument));
      }
    }
    if (sql != null && sql.indexOf(UNDECODED) >= 0) {
      throw new IOException(
          "the SQL is not UTF-8 text, so nothing was run; if U+FFFD is meant, send it on standard"
              + " input");
    }
    Shell.Minter minter = () -> target.database(database, Grant.KEYS_OFF);
    try (Shell shell = new Shell(target.database(database), minter, target.isJson())) {
      if (sql != null) {
        runScript(shell, ScriptLines.exactly(sql));
      } else if (Prompt.terminal().isEmpty()) {
        runScript(
            shell,
            new ScriptLines(
                new InputStreamReader(System.in, UTF_8.newDecoder()), lineEnds.reading));
      } else {
        converse(shell);
      }
    }
    return 0;
  }

  private static void runScript(Shell shell, ScriptLines lines) throws IOException {
    try {
      String line = lines.next();
      while (line != null && shell.feed(line)) {
        line = lines.next();
      }
      shell.finish();
      shell.checkCommitted();
    } catch (Shell.FailedException e) {
      throw new IOException(
          (lines.count() > 1 ? "line " + lines.count() + ": " : "") + e.getMessage(), e);
    } catch (CharacterCodingException e) {
      String ran =
          lines.count() == 0 ? "nothing was run" : "only its first " + lines.count() + " lines ran";
      throw new IOException("the input is not UTF-8 text, so " + ran + "; save it as UTF-8", e);
    }
  }

  private void converse(Shell shell) throws IOException {
    Path state = Path.of(System.getProperty("user.home"), ".local", "state", "flotilla");
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(ShellCommand::parse)
              .completer(new StringsCompleter(Shell.COMMANDS))
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .variable(
                  LineReader.HISTORY_FILE, PrivateFiles.createFolder(state).resolve("history"))
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P.> ")
              .build();
      System.out.println("Connected to " + database + ". Type .help for help.");
      while (answer(shell, reader)) {}
    }
  }

  /** Reads one entry, of one line or many, and runs it. False means: leave. */
  private boolean answer(Shell shell, LineReader reader) {
    try {
      return shell.feed(reader.readLine(database + "> "));
    } catch (Shell.FailedException e) {
      System.err.println("error: " + e.getMessage());
      return true;
    } catch (UserInterruptException _) {
      return true;
    } catch (EndOfFileException _) {
      return false;
    }
  }

  /** Has the reader ask for more lines until the last statement is whole. */
  private static ParsedLine parse(String entry, int cursor, Parser.ParseContext context) {
    SqlSplitter splitter = new SqlSplitter();
    splitter.feed(entry);
    if (context == Parser.ParseContext.ACCEPT_LINE
        && !Shell.isCommand(entry)
        && splitter.isMidStatement()) {
      throw new EOFError(-1, cursor, "the statement has not ended");
    }
    return new DefaultParser().escapeChars(null).parse(entry, cursor, context);
  }
}
