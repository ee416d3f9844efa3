package dev.flotilla.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.check.history.JsonLines;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Listing;
import dev.flotilla.check.history.Operation.Name;
import dev.flotilla.check.history.Operation.Transaction;
import dev.flotilla.check.history.RecordedCall;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class CheckCommandTest {
  @TempDir Path folder;

  @Test
  void aRecordReadsBackAsItWasWritten() throws IOException {
    RecordedCall exchange =
        new RecordedCall("edge:1", 1, 2, 503, "UNAVAILABLE", "two\nlines", "id", true);
    List<Operation> history =
        List.of(
            new Listing(exchange, "acme", Map.of("db", "id")),
            new Transaction(
                List.of(exchange, exchange),
                new Name("acme", "db"),
                "id",
                List.of(7L),
                1,
                List.of(new Transaction.Step(true, 1, 7)),
                Transaction.Outcome.TURNED_AWAY));
    Path file = folder.resolve("history.jsonl");
    try (JsonLines<Operation> lines = new JsonLines<>(file)) {
      history.forEach(lines::add);
    }

    assertThat(Files.readAllLines(file)).hasSize(2);
    assertThat(JsonLines.read(file, Operation.class)).isEqualTo(history);
  }

  @Test
  void anEmptyRecordDoesNotPass() throws IOException {
    Path file = Files.createFile(folder.resolve("history.jsonl"));

    int status = new CommandLine(new CheckCommand()).execute("--judge-only", "--history=" + file);

    assertThat(status).isEqualTo(1);
  }
}
