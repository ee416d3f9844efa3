package dev.flotilla.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The programs of the newest PostgreSQL that is installed. They refuse to run as root. */
public final class Postgres {
  static final boolean RUNS_AS_OWN_USER = System.getProperty("user.name").equals("root");

  private Postgres() {}

  /** The command that runs {@code program} on a data folder. */
  public static List<String> command(String program, Path data, String... options) {
    List<String> command = new ArrayList<>();
    if (RUNS_AS_OWN_USER) {
      // Unlike runuser, this keeps the caller's pid and its limit on open files.
      command.addAll(List.of("setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"));
    }
    try (Stream<Path> versions = Files.list(Path.of("/usr/lib/postgresql"))) {
      Path newest = versions.max(Comparator.naturalOrder()).orElseThrow();
      command.add(newest.resolve("bin").resolve(program).toString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    command.addAll(List.of("-D", data.toString()));
    command.addAll(List.of(options));
    return command;
  }
}
