package dev.flotilla.cli.data;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.base.Ascii;
import dev.flotilla.cli.remote.DatabaseStreams;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.remote.Target;
import dev.flotilla.cli.terminal.ProgressBar;
import dev.flotilla.cli.terminal.Sizes;
import dev.flotilla.cli.terminal.Wording;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.transfer.DumpEnd;
import dev.flotilla.transfer.VectorExport;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = "Save a snapshot of a database as a SQLite file or a SQL dump.",
    footerHeading = Wording.EXAMPLES,
    footer = {
      "  flotilla db export shop shop.db",
      "  flotilla db export shop shop.sql",
      "  flotilla db export shop - --sql | gzip > shop.sql.gz"
    })
public final class ExportCommand implements Callable<Integer> {
  private static final int PIECE_BYTES = 64 << 10;

  @Parameters(index = "0", paramLabel = "NAME", description = "The database.")
  private String name = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The file, or - for standard output.")
  private String file = "";

  @Option(names = "--sql", description = "Write a SQL dump, as for a FILE that ends in .sql.")
  private boolean sql;

  @Option(names = "--overwrite", description = "Replace FILE if it exists.")
  private boolean overwrite;

  @Option(
      names = "--no-vector-graphs",
      description = "Leave out the graphs that libSQL needs to use a file's vector indexes.")
  private boolean noVectorGraphs;

  @Mixin private Target target;

  @Override
  public Integer call() throws IOException {
    if (file.equals("-")) {
      // Unlike System.out, this reports a full disk or a closed pipe.
      exportTo(new FileOutputStream(FileDescriptor.out));
      return 0;
    }
    Path path = Path.of(file).toAbsolutePath();
    checkDestination(Path.of(file), overwrite);
    // Under another name until it is whole, so that a failure leaves no file that looks finished.
    Path partial = Files.createTempFile(path.getParent(), ".flotilla-export", null);
    partial.toFile().deleteOnExit();
    try (FileOutputStream output = new FileOutputStream(partial.toFile())) {
      exportTo(output);
      if (!isDump() && !noVectorGraphs) {
        try (var _ = new ProgressBar("Finishing the file")) {
          VectorExport.addGraphs(partial);
        }
      }
      output.getFD().sync();
    }
    long bytes = Files.size(partial);
    Files.move(partial, path, ATOMIC_MOVE);
    target.print(
        ManagementClient.object()
            .put("database", name)
            .put("file", path.toString())
            .put("bytes", bytes),
        "Exported %s to %s (%s).".formatted(name, file, Sizes.format(bytes)));
    return 0;
  }

  public static void checkDestination(Path file, boolean overwrite) throws IOException {
    Path path = file.toAbsolutePath();
    if (FileChecks.exists(path)) {
      checkArgument(
          FileChecks.isRegularFile(path), "%s is not a file; - means standard output", file);
      checkArgument(overwrite, "%s exists; replace it with --overwrite", file);
    }
    Path folder = path.resolveSibling("");
    checkArgument(FileChecks.isFolder(folder), "the folder %s does not exist", folder);
    for (String log : List.of(file + "-wal", file + "-journal")) {
      checkArgument(
          !FileChecks.exists(Path.of(log)),
          "SQLite would apply %s to the export; remove it first",
          log);
    }
  }

  private boolean isDump() {
    return sql || Ascii.toLowerCase(file).endsWith(".sql");
  }

  private void exportTo(OutputStream output) throws IOException {
    try (DatabaseStreams streams = new DatabaseStreams(target, name);
        ProgressBar progress = new ProgressBar("Taking a snapshot")) {
      HttpResponse<InputStream> response = streams.download(isDump() ? "dump" : "export");
      long total = response.headers().firstValueAsLong("Flotilla-File-Bytes").orElse(0);
      try {
        InputStream body = progress.watch(response.body(), total, "Downloading", "Saving");
        if (isDump()) {
          copyDump(body, output);
        } else {
          copyFile(body, total, output);
        }
      } catch (IOException e) {
        throw new IOException(
            "the export broke off after %s: %s"
                .formatted(Sizes.format(progress.bytes()), e.getMessage()),
            e);
      }
    }
  }

  /** The end of a body proves nothing, since some proxies end a broken answer in good order. */
  static void copyDump(InputStream body, OutputStream output) throws IOException {
    DumpEnd end = new DumpEnd();
    byte[] piece = new byte[PIECE_BYTES];
    for (int length = body.read(piece); length >= 0; length = body.read(piece)) {
      output.write(piece, 0, length);
      end.write(piece, 0, length);
    }
    if (!end.isReached()) {
      throw new IOException("the dump ends before its COMMIT");
    }
  }

  static void copyFile(InputStream body, long length, OutputStream output) throws IOException {
    if (length == 0) {
      throw new IOException("the answer lacks the header Flotilla-File-Bytes");
    }
    if (body.transferTo(output) != length) {
      throw new IOException("the whole file has " + Sizes.format(length));
    }
  }
}
