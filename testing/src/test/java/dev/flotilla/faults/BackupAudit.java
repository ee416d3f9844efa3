package dev.flotilla.faults;

import static java.util.Comparator.comparingInt;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.errorprone.annotations.FormatMethod;
import dev.flotilla.check.history.Fault;
import dev.flotilla.check.history.Micros;
import dev.flotilla.check.history.Operation;
import dev.flotilla.check.history.Operation.Audit;
import dev.flotilla.check.history.Operation.Transaction;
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
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Judges what the operator's commands bring back from a backup against what the checker recorded. A
 * last state must be that of its last read. A past state must have every append that had been
 * acknowledged by its time, and none that was sent later.
 */
final class BackupAudit {
  /** How far the backup may be behind. */
  static final Duration LAG = Duration.ofSeconds(10);

  /** Each export replays a whole shard, so only those with the longest logs are tried. */
  private static final int DATABASES = 32;

  private static final int PAST_STATES = 96;

  /** As in the checker's rule for restores. */
  private static final long SKEW = Micros.SECOND / 5;

  private interface Check {
    void run() throws IOException, SQLException, InterruptedException;
  }

  private record Past(Audit audit, long time) {}

  private final Path run;
  private final List<Audit> audits;
  private final Map<String, List<Transaction>> appends = new HashMap<>();
  private final List<String> faults = new CopyOnWriteArrayList<>();
  private final AtomicInteger files = new AtomicInteger();

  BackupAudit(Path run, List<Operation> history) {
    this.run = run;
    this.audits =
        history.stream()
            .flatMap(it -> it instanceof Audit audit ? Stream.of(audit) : Stream.empty())
            .filter(audit -> !audit.log().isEmpty())
            .sorted(comparingInt(audit -> -audit.log().size()))
            .limit(DATABASES)
            .toList();
    for (Operation operation : history) {
      if (operation instanceof Transaction it && !it.appends().isEmpty()) {
        appends.computeIfAbsent(it.id(), _ -> new ArrayList<>()).add(it);
      }
    }
  }

  static Map<String, String> settings(Path run) throws IOException {
    return Map.of("folder", Files.createDirectory(run.resolve("backup")).toString());
  }

  /** Prints what is wrong. */
  boolean passes() {
    faults.forEach(fault -> System.out.println("FAILED: " + fault));
    System.out.printf("Backup: %d databases, %d faults%n", audits.size(), faults.size());
    return !audits.isEmpty() && faults.isEmpty();
  }

  void checkLastStates() {
    checkWhole(run, "backup", "the backup", "--accept-older"); // The fleet has stopped.
  }

  /** The databases of the running fleet whose files are in {@code dir}. */
  void checkServed(Path dir, String title) {
    checkWhole(dir, "db", title);
  }

  private void checkWhole(Path dir, String command, String title, String... options) {
    audits.parallelStream()
        .forEach(audit ->
            attempt(
                audit.name() + " in " + title,
                () -> {
                  List<Long> log = exportedLog(dir, command, audit, options);
                  expect(
                      log.equals(audit.log()),
                      "it has another log, of %d values for %d",
                      log.size(),
                      audit.log().size());
                }));
  }

  /** It tries the middle and the end of each fault. A refusal must lie in a gap that is named. */
  void checkPastStates(List<Fault> windows) {
    List<String> gaps = new ArrayList<>();
    attempt(
        "the backup",
        () -> {
          JsonNode report =
              new ObjectMapper().readTree(flotilla(run, "backup", "verify", "--json"));
          report.findValues("gaps").forEach(some -> some.forEach(gap -> gaps.add(gap.asText())));
        });
    List<Past> pasts = pasts(windows);
    AtomicInteger refused = new AtomicInteger();
    pasts.parallelStream()
        .forEach(past -> {
          Instant at = Micros.toInstant(past.time());
          attempt(
              past.audit().name() + " at " + at,
              () -> {
                try {
                  checkPast(past, exportedLog(run, "backup", past.audit(), "--at=" + at));
                } catch (IOException e) {
                  if (!String.valueOf(e.getMessage()).contains("has a gap after")
                      || gaps.stream().noneMatch(gap -> covers(gap, at))) {
                    throw e;
                  }
                  refused.incrementAndGet();
                }
              });
        });
    System.out.printf(
        "Backup: %d past states, %s of them in the gaps %s%n", pasts.size(), refused, gaps);
  }

  /** A clock's jump excuses all later times, since a database's commit times never go back. */
  private List<Past> pasts(List<Fault> windows) {
    long firstJump =
        windows.stream()
            .filter(it -> it.scope() == Fault.Scope.CLOCK)
            .mapToLong(Fault::start)
            .min()
            .orElse(Micros.NEVER);
    List<Past> all =
        windows.stream()
            .flatMapToLong(it -> LongStream.of((it.start() + it.end()) / 2, it.end()))
            .filter(time -> time < firstJump - LAG.toSeconds() * Micros.SECOND)
            .boxed()
            .flatMap(time -> audits.stream().map(audit -> new Past(audit, time)))
            .filter(past -> acknowledged(past).findAny().isPresent())
            .toList();
    int count = Math.min(PAST_STATES, all.size());
    return IntStream.range(0, count).mapToObj(i -> all.get(i * all.size() / count)).toList();
  }

  private void checkPast(Past past, List<Long> log) {
    List<Long> whole = past.audit().log();
    expect(
        log.size() <= whole.size() && log.equals(whole.subList(0, log.size())),
        "its log is not the beginning of the last one");
    var held = new HashSet<>(log);
    acknowledged(past).forEach(it -> expect(held.containsAll(it.appends()), "it lacks %s", it));
    for (Transaction it : appends.get(past.audit().id())) {
      long found = it.appends().stream().filter(held::contains).count();
      expect(found == 0 || found == it.appends().size(), "it has a part of %s", it);
    }
    // A repeat under an idempotency key appends the same values.
    var sent = new HashSet<Long>();
    appends.get(past.audit().id()).stream()
        .filter(it -> it.start() <= past.time() + SKEW)
        .forEach(it -> sent.addAll(it.appends()));
    appends.get(past.audit().id()).stream()
        .filter(it -> held.containsAll(it.appends()))
        .forEach(it -> expect(sent.containsAll(it.appends()), "it has the later %s", it));
  }

  private Stream<Transaction> acknowledged(Past past) {
    return appends.getOrDefault(past.audit().id(), List.of()).stream()
        .filter(it -> it.outcome() == Transaction.Outcome.COMMITTED)
        .filter(it -> it.end() < past.time() - SKEW);
  }

  /** A gap reads "from TIME to TIME". */
  private static boolean covers(String gap, Instant at) {
    String[] words = gap.split(" ", -1);
    return !at.isBefore(Instant.parse(words[1])) && !at.isAfter(Instant.parse(words[3]));
  }

  private List<Long> exportedLog(Path dir, String command, Audit audit, String... options)
      throws IOException, SQLException, InterruptedException {
    Path file = run.resolve("export-" + files.incrementAndGet() + ".db");
    Stream<Object> words =
        Stream.of(
            command, "export", audit.name().database(), file, "--org", audit.name().account());
    flotilla(dir, Stream.concat(words, Stream.of(options)).toArray());
    try (Connection sqlite = DriverManager.getConnection("jdbc:sqlite:" + file)) {
      List<String> damage = column(sqlite, "PRAGMA integrity_check");
      expect(damage.equals(List.of("ok")), "it is damaged: %s", damage);
      return column(sqlite, "SELECT value FROM log ORDER BY position").stream()
          .map(Long::valueOf)
          .toList();
    }
  }

  private void attempt(String subject, Check check) {
    try {
      check.run();
    } catch (IOException | SQLException | InterruptedException | IllegalStateException e) {
      faults.add(subject + ": " + e.getMessage());
    }
  }

  @FormatMethod
  private static void expect(boolean holds, String otherwise, Object... values) {
    if (!holds) {
      throw new IllegalStateException(otherwise.formatted(values));
    }
  }

  /** Gives what the command printed. */
  String flotilla(Path dir, Object... words) throws IOException, InterruptedException {
    List<Object> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java"));
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(List.of("-cp", run.resolve("program/flotilla.jar"), Main.class.getName()));
    command.addAll(List.of(words));
    command.add("--dir=" + dir);
    return Shell.run(command.toArray());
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
