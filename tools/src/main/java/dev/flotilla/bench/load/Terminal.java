package dev.flotilla.bench.load;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.flotilla.client.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What every command here shares: the cluster that it is pointed at, and where it prints. */
public final class Terminal {
  @Spec(Spec.Target.MIXEE)
  CommandSpec spec = CommandSpec.create();

  @Option(
      names = "--dir",
      defaultValue = ClusterFile.DIR_OPTION_DEFAULT,
      description = "The cluster's folder, or its cluster.json.")
  Path dir = Path.of(ClusterFile.DEFAULT_DIR);

  public ClusterFile cluster() throws IOException {
    return ClusterFile.read(dir);
  }

  public PrintWriter out() {
    return spec.commandLine().getOut();
  }

  public void progress(String step) {
    spec.commandLine().getErr().println(step);
  }

  public void printJson(Record figures) throws IOException {
    out()
        .println(
            new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .writerWithDefaultPrettyPrinter()
                .writeValueAsString(figures));
  }
}
