package dev.flotilla.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.cli.remote.DatabaseStreams;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.Wording;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URLEncoder;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "changes",
    description = "Print a line for each change to a database's tables, until interrupted.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla db changes shop",
      "  flotilla db changes shop --tables orders,items --json"
    })
public final class ChangesCommand implements Callable<Integer> {
  private static final String EVENT = "event: ";
  private static final String DATA = "data: ";

  @Parameters(index = "0", paramLabel = "NAME", description = "The database.")
  private String name = "";

  @Option(names = "--tables", paramLabel = "A,B", description = "Only these tables.")
  private String tables = "";

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    ObjectMapper json = new ObjectMapper();
    try (DatabaseStreams streams = new DatabaseStreams(target, name)) {
      InputStream body =
          streams.download("changes?tables=" + URLEncoder.encode(tables, UTF_8)).body();
      BufferedReader lines = new BufferedReader(new InputStreamReader(body, UTF_8));
      String event = "";
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(EVENT)) {
          event = line.substring(EVENT.length());
        } else if (line.startsWith(DATA)) {
          print(event, json.readValue(line.substring(DATA.length()), ObjectNode.class));
        }
      }
    }
    throw new IOException("the edge has ended the stream");
  }

  private void print(String event, ObjectNode data) throws IOException {
    String text =
        switch (event) {
          case "change" -> "Changed: " + data.get("tables");
          case "reset" -> "Any table may have changed.";
          default -> throw new IOException(data.path("message").asText());
        };
    target.print(data.put("event", event), text);
  }
}
