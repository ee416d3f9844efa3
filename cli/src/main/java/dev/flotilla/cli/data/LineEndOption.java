package dev.flotilla.cli.data;

import dev.flotilla.transfer.QuotedLineEnds;
import picocli.CommandLine.Option;

/** For the commands that read a SQL script. */
public final class LineEndOption {
  @Option(
      names = "--quoted-line-ends",
      paramLabel = "lf|keep",
      description =
          "If the script's lines end in CRLF or CR: whether such an end in a value is an LF, or is"
              + " kept. By default it is refused.")
  public QuotedLineEnds reading = QuotedLineEnds.REFUSE;
}
