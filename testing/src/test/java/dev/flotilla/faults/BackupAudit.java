package dev.flotilla.faults;

import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Reads the backup of a fleet that has been killed, with the operator's commands. It must be sound,
 * and give each database back as the checker's last read found it.
 */
record BackupAudit(Path run) {
  /** How far the backup may be behind. */
  static final Duration LAG = Duration.ofSeconds(10);

  /** Each export replays a whole shard, so only those with the longest logs are tried. */
  private static final int DATABASES = 32;

  static Map<String, String> settings(Path run) throws IOException {
    return Map.of("folder", Files.createDirectory(run.resolve("backup")).toString());
  }

  /** Prints what is wrong. */
  boolean passes(List<Operation> history) throws InterruptedException {
    List<Audit> audits =
        history.stream()
            .flatMap(it -> it instanceof Audit audit ? Stream.of(audit) : Stream.empty())
            .filter(audit -> !audit.log().isEmpty())
            .sorted((one, other) -> other.log().size() - one.log().size())
            .limit(DATABASES)
            .toList();
    List<String> faults =
        new ArrayList<>(audits.parallelStream().flatMap(it -> fault(it).stream()).toList());
    try {
      flotilla("backup", "verify");
    } catch (IOException e) {
      faults.add(e.getMessage());
    }
    faults.forEach(fault -> System.out.println("FAILED: " + fault));
    System.out.printf("Backup: %d databases exported, %d faults%n", audits.size(), faults.size());
    return !audits.isEmpty() && faults.isEmpty();
  }

  private Optional<String> fault(Audit audit) {
    Path file = run.resolve(audit.id() + ".db");
    try {
      flotilla("backup", "export", audit.name().database(), file, "--org", audit.name().account());
      try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + file)) {
        List<String> damage = column(sqlite, "PRAGMA integrity_check");
        List<String> log = column(sqlite, "SELECT value FROM log ORDER BY position");
        if (damage.equals(List.of("ok"))
            && log.equals(audit.log().stream().map(String::valueOf).toList())) {
          return Optional.empty();
        }
        return Optional.of(
            "the backup of %s has another log, of %d values for %d; its integrity: %s"
                .formatted(audit.name(), log.size(), audit.log().size(), damage));
      }
    } catch (IOException | SQLException | InterruptedException e) {
      return Optional.of("the backup of " + audit.name() + " cannot be read: " + e.getMessage());
    }
  }

  private void flotilla(Object... words) throws IOException, InterruptedException {
    List<Object> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java"));
    command.add("--enable-native-access=ALL-UNNAMED");
    command.addAll(List.of("-cp", run.resolve("program/flotilla.jar"), Main.class.getName()));
    command.addAll(List.of(words));
    command.add("--dir=" + run);
    Shell.run(command.toArray());
  }

  private static List<String> column(Connection sqlite, String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = sqlite.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
