package dev.flotilla.cli.data;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import dev.flotilla.cli.remote.DatabaseStreams;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.ProgressBar;
import dev.flotilla.cli.terminal.Table;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.storage.FileChecks;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Create a database from a SQLite file, a SQL dump or a CSV file.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla db import shop shop.db",
      "  flotilla db import crm customers.csv",
      "  gunzip -c shop.sql.gz | flotilla db import shop -"
    })
public final class ImportCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "NAME", description = "The new database.")
  private String name = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The file, or - for standard input.")
  private String file = "";

  @Option(names = "--group", paramLabel = "GROUP", description = "Its group.")
  private @Nullable String group;

  @Mixin private CsvOptions csv = new CsvOptions();

  @Mixin private LineEndOption lineEnds = new LineEndOption();
  @Mixin private Target target;

  ImportCommand() {}

  public ImportCommand(Target target, String name, @Nullable String group) {
    this.target = target;
    this.name = name;
    this.group = group;
  }

  @Override
  public Integer call() throws IOException {
    if (csv.isCsv || file.matches("(?is).*\\.[ct]sv")) {
      importCsv();
      return 0;
    }
    if (file.equals("-")) {
      importFrom(System.in, 0);
      return 0;
    }
    Path path = Path.of(file);
    checkArgument(!FileChecks.isFolder(path), "%s is a folder, not a SQLite file or a dump", file);
    if (!SqliteFiles.isOne(path)) {
      importFrom(path);
      return 0;
    }
    Path copy = Files.createTempFile("flotilla-import", ".db");
    try {
      SqliteFiles.copy(path, copy);
      importFrom(copy);
    } finally {
      Files.delete(copy);
    }
    return 0;
  }

  private void importCsv() throws IOException {
    boolean isPiped = file.equals("-");
    String table =
        csv.table != null
            ? csv.table
            : isPiped ? name : MoreFiles.getNameWithoutExtension(Path.of(file));
    Path folder = Files.createTempDirectory("flotilla-import");
    // The rows are read twice, which a pipe would not allow.
    try (InputStream input = isPiped ? System.in : Files.newInputStream(Path.of(file))) {
      Files.copy(input, folder.resolve("rows"));
      CsvTable rows = new CsvTable(new CsvRows(folder.resolve("rows"), csv));
      rows.writeTo(folder.resolve("table"), table);
      System.err.println(
          Table.printable("Table %s has the columns %s.".formatted(table, rows.columns())));
      importFrom(folder.resolve("table"));
    } finally {
      MoreFiles.deleteRecursively(folder);
    }
  }

  public void importFrom(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      importFrom(input, Files.size(path));
    }
  }

  private void importFrom(InputStream input, long length) throws IOException {
    ObjectNode body = ManagementClient.object().put("name", name).put("group", group);
    body.putObject("seed").put("type", "database_upload");
    JsonNode created = target.account().at("databases").idempotent(HttpMethod.POST, body);
    try (DatabaseStreams streams = new DatabaseStreams(target, name);
        ProgressBar progress = new ProgressBar("Uploading")) {
      streams.upload(
          progress.watch(input, length, "Uploading", "Checking and storing"),
          length,
          lineEnds.reading);
    } catch (IOException e) {
      if (e instanceof DatabaseStreams.RefusedException refusal && refusal.appliedNothing()) {
        deleteIfEmpty();
        throw new IOException(e.getMessage() + "\nNothing was imported.", e);
      }
      throw new IOException(
          "%s\nThe outcome is unknown: %s has all of the data or none. `flotilla usage %s` shows which."
              .formatted(e.getMessage(), name, name),
          e);
    }
    target.print(created, "Imported " + name + " at " + created.at("/database/Url").asText());
  }

  /** An upload is also refused because someone else has written to the database meanwhile. */
  private void deleteIfEmpty() throws IOException {
    ManagementClient database = target.account().at("databases", name);
    if (database.at("usage").get().at("/database/usage/storage_bytes").asLong(1) == 0) {
      database.idempotent(HttpMethod.DELETE, null);
    }
  }
}
