package dev.flotilla.cli.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.accounts.AuditCommand;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "job",
    description = "Follow, cancel and retry the jobs that `migrate` and `query` have made.",
    footerHeading = Wording.EXAMPLES,
    footer = {"  flotilla job list", "  flotilla job retry 5f0c1e9a7b3d2468"})
public final class JobCommand {
  private static final String ID = "The job's id.";

  @Command(name = "list", description = "List the latest jobs, newest first.")
  void list(@Mixin Target target) throws IOException {
    JsonNode answer = target.account().at("jobs").get();
    Table table = new Table().row("ID", "CREATED", "STATUS", "DATABASES", "SQL");
    for (JsonNode job : answer.path("jobs")) {
      table.row(
          job.path("id").asText(),
          job.path("created_at").asText(),
          job.path("status").asText(),
          JobClient.counts(job),
          job.path("title").asText());
    }
    target.print(answer, table + AuditCommand.loss("jobs", answer));
  }

  @Command(name = "show", description = "Show a job, with its first failures.")
  void show(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Target target)
      throws IOException {
    JobClient job = JobClient.of(target, id);
    var _ = job.report(job.api().get());
  }

  @Command(name = "results", description = "List what became of each database.")
  void results(
      @Parameters(paramLabel = "ID", description = ID) String id,
      @Option(names = "--status", paramLabel = "STATUS", description = "done, failed or skipped.")
          @Nullable String status,
      @Mixin Target target)
      throws IOException {
    Map<String, String> filter = status == null ? Map.of() : Map.of("status", status);
    JsonNode all = JobClient.of(target, id).results(filter, Integer.MAX_VALUE);
    target.print(all, JobClient.outcomes(all));
  }

  @Command(name = "cancel", description = "Start the job on no more databases.")
  void cancel(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Target target)
      throws IOException {
    JobClient job = JobClient.of(target, id);
    var _ = job.report(job.api().at("cancel").post(ManagementClient.object()));
  }

  @Command(name = "retry", description = "Run it on the databases that failed or were not reached.")
  int retry(@Parameters(paramLabel = "ID", description = ID) String id, @Mixin Target target)
      throws IOException, InterruptedException {
    JobClient job = JobClient.of(target, id);
    job.api().at("retry").post(ManagementClient.object());
    return job.report(job.await());
  }

  @Command(name = "reduce", description = "Query the table `results` of a read-only job's rows.")
  void reduce(
      @Parameters(paramLabel = "ID", description = ID) String id,
      @Parameters(paramLabel = "SQL", description = "The query.") String sql,
      @Mixin Target target)
      throws IOException {
    JobClient.of(target, id).printReduced(sql);
  }
}
