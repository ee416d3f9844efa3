package dev.flotilla.cli.jobs;

import dev.flotilla.cli.data.LineEndOption;
import dev.flotilla.cli.data.ScriptLines;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "migrate",
    description = "Apply a SQL script to many databases, exactly once to each.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla migrate 0007.sql --group apps --dry-run",
      "  flotilla migrate 0007.sql --group apps --if-user-version 6 --canary 20"
    })
public final class MigrateCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The script. It runs as one transaction.")
  private Path file = Path.of("");

  @Option(names = "--dry-run", description = "Roll every transaction back.")
  private boolean dryRun;

  @Mixin private JobOptions options;
  @Mixin private LineEndOption lineEnds = new LineEndOption();
  @Mixin private Target target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobClient job = JobClient.create(target, options.body(script()).put("dry_run", dryRun));
    return job.report(job.await());
  }

  private String script() throws IOException {
    try (Reader text = Files.newBufferedReader(file)) {
      ScriptLines lines = new ScriptLines(text, lineEnds.reading);
      StringBuilder script = new StringBuilder();
      for (String line = lines.next(); line != null; line = lines.next()) {
        script.append(line).append('\n');
      }
      return script.toString();
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8", e);
    }
  }
}
