package dev.flotilla.cli.data;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code db import} reads a CSV file. */
final class CsvOptions {
  @Option(
      names = "--csv",
      description = "The file is CSV. A name that ends in .csv or .tsv says so too.")
  boolean isCsv;

  @Option(
      names = "--table",
      paramLabel = "TABLE",
      description = "The table for a CSV file's rows. By default it has the file's name.")
  @Nullable String table;

  @Option(
      names = "--delimiter",
      paramLabel = "CHARACTER",
      description =
          "What parts its fields. By default it is the tab, semicolon or comma of the header.")
  @Nullable Character delimiter;

  @Option(
      names = "--quotes",
      negatable = true,
      description =
          "Whether a field that starts with a quote runs to the closing one, as is usual.")
  @Nullable Boolean hasQuotes;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Its encoding, such as windows-1252 or UTF-16. The default is UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--skip",
      paramLabel = "LINES",
      description = "How many lines come before its header.")
  int skippedLines;
}
