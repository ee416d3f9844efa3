package dev.flotilla.cli.jobs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Wording;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Run one read-only query on many databases.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla query 'PRAGMA user_version' --prefix app-",
      "  flotilla query 'SELECT count(*) n FROM users' --reduce 'SELECT sum(n) FROM results'"
    })
public final class QueryCommand implements Callable<Integer> {
  @Parameters(paramLabel = "SQL", description = "The query.")
  private String sql = "";

  @Option(
      names = "--reduce",
      paramLabel = "SQL",
      description = "Print the answer of this query over the table `results` of all the rows.")
  private @Nullable String reduce;

  @Mixin private JobOptions options;
  @Mixin private Target target;

  @Override
  public Integer call() throws IOException, InterruptedException {
    JobClient job = JobClient.create(target, options.body(sql).put("read_only", true));
    JsonNode last = job.await();
    System.err.println(job.describe(last.path("job")));
    if (reduce == null) {
      job.printRows();
    } else {
      job.printReduced(reduce);
    }
    return JobClient.succeeded(last) ? 0 : 1;
  }
}
