package dev.flotilla.faults;

import static java.lang.ProcessBuilder.Redirect.appendTo;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A PostgreSQL server of the harness's own. Change its disk only while it is down. */
public final class CentralStore {
  private final int port;
  private final Path log;
  private final Path home = Files.createTempDirectory(Path.of("/tmp"), "flotilla-postgres");
  private final Disk disk = new Disk(home.resolve("data"));
  private final Disk empty;
  private Disk backUp;
  private Process server;

  public CentralStore(int port, Path log) throws IOException, InterruptedException {
    this.port = port;
    this.log = log;
    if (Postgres.RUNS_AS_OWN_USER) {
      Shell.run("chown", "postgres", home);
    }
    Shell.run(command("initdb", "--username=postgres", "--auth=trust", "--no-sync").toArray());
    empty = disk.copy();
    start();
  }

  public int port() {
    return port;
  }

  public String url(int throughPort) {
    return "jdbc:postgresql://127.0.0.1:" + throughPort + "/postgres?user=postgres";
  }

  public void start() throws IOException, InterruptedException {
    server =
        new ProcessBuilder(
                command("postgres", "-p", "" + port, "-h", "127.0.0.1", "-k", "", "--fsync=off"))
            .directory(home.toFile())
            .redirectErrorStream(true)
            .redirectOutput(appendTo(log.toFile()))
            .start();
    while (server.isAlive()) {
      try (var _ = DriverManager.getConnection(url(port))) {
        return;
      } catch (SQLException _) {
        Thread.sleep(100);
      }
    }
    throw new IOException("PostgreSQL did not start; see " + log);
  }

  /** An immediate shutdown, which is a crash that leaves no stray processes. */
  public void kill() throws IOException, InterruptedException {
    if (server.isAlive()) {
      Shell.run("kill", "-QUIT", server.pid());
      server.waitFor();
    }
  }

  void backUp() throws IOException, InterruptedException {
    backUp = backUp == null ? disk.copy() : backUp;
  }

  void restoreBackUp() throws IOException, InterruptedException {
    if (backUp != null) {
      disk.restore(backUp);
    }
    backUp = null;
  }

  void restoreEmpty() throws IOException, InterruptedException {
    disk.restore(empty.copy());
  }

  public void close() throws IOException, InterruptedException {
    kill();
    Shell.run("rm", "--recursive", "--force", home);
  }

  private List<String> command(String program, String... options) {
    return Postgres.command(program, disk.folder(), options);
  }
}
