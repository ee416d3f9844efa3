package dev.flotilla.cli.restore;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.restore.Ancestor;
import dev.flotilla.backup.restore.LastStates;
import dev.flotilla.backup.restore.LateDeletes;
import dev.flotilla.backup.restore.LateDeletes.Deleted;
import dev.flotilla.backup.restore.LostSpan;
import dev.flotilla.backup.restore.Present;
import dev.flotilla.cli.remote.ManagementClient;
import dev.flotilla.cli.terminal.ProgressBar;
import dev.flotilla.node.FleetFile;
import dev.flotilla.runtime.Failure;
import dev.flotilla.storage.FileChecks;
import dev.flotilla.storage.PrivateFiles;
import dev.flotilla.wire.raft.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * The last step of a restore, which brings back the databases that were deleted in a {@link
 * LostSpan}. Its plan and its progress are in the fleet's folder, so a repeat finishes it.
 */
public final class DeleteRecovery {
  private static final String PLAN = "recovering.json";
  private static final String REPORT = "recovered.jsonl";
  private static final int AT_ONCE = 8;
  private static final ObjectMapper JSON = new ObjectMapper();

  /** {@code organization} is the operator's own, for what cannot return to its owner. */
  record Plan(String organization, List<LostSpan> spans) {}

  private final Path dir;
  private final ManagementClient admin;
  private final List<JsonNode> recovered = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();

  DeleteRecovery(Path dir, ManagementClient admin) {
    this.dir = dir;
    this.admin = admin;
  }

  /** Plans it for a new fleet, along with what the lost one had yet to bring back. */
  public static void planForFleet(FleetFile lost, Path lostDir, Path dir) throws IOException {
    add(dir, planIn(lostDir).spans());
    add(dir, LostSpan.ofFleet(lost.requireBackup().open(lost.id())));
  }

  /** Plans it for shards that have no copy, before their restore. It gives the new spans. */
  List<LostSpan> planFor(List<Integer> shards) {
    try {
      FleetFile fleet = fleet();
      List<Backup> backups =
          Stream.concat(
                  Stream.ofNullable(fleet.backup()).map(it -> it.open(fleet.id())),
                  ancestors(fleet).map(it -> it.backup().open(it.id())))
              .toList();
      return add(dir, LostSpan.ofShards(shards, backups, fleet.id()));
    } catch (IOException | IllegalArgumentException | Failure e) {
      // The hosts read the backup by themselves, and their shards matter more.
      System.err.println(
          "Databases that were deleted after the backup's end will stay in the backup, since this"
              + " needs the fleet's folder and its backup: "
              + e.getMessage());
      return List.of();
    }
  }

  /** For a restore that was refused. */
  void cancel(List<LostSpan> spans) throws IOException {
    if (!spans.isEmpty()) {
      Plan plan = planIn(dir);
      save(dir, plan, plan.spans().stream().filter(it -> !spans.contains(it)).toList());
    }
  }

  boolean isPlanned() throws IOException {
    return !planIn(dir).spans().isEmpty();
  }

  /** Does what is planned, and gives a report of each database that has come back. */
  List<JsonNode> finish() throws IOException {
    Plan plan = planIn(dir);
    FleetFile fleet = fleet();
    try (ProgressBar progress = new ProgressBar("Looking for databases that were just deleted")) {
      for (LostSpan span : plan.spans()) {
        try {
          recover(span, fleet, plan.organization(), progress);
        } catch (Failure failure) {
          problems.add(failure.getMessage());
        }
      }
    }
    if (!recovered.isEmpty()) {
      System.err.printf(
          "%s databases that were deleted after the backup's end are back under new names, since"
              + " their copies may be lost. They are blocked, and expire in %s. %s lists them.%n",
          recovered.size(), RecoveredCopies.LIFETIME, dir.resolve(REPORT));
    }
    if (!problems.isEmpty()) {
      throw new IOException(
          ("the shards are restored, but not all databases that were deleted after the backup's end"
                  + " are back (%s problems; the first: %s). Run `flotilla shard restore"
                  + " --accept-data-loss` again, or delete %s to do without them")
              .formatted(problems.size(), problems.getFirst(), dir.resolve(PLAN)));
    }
    Files.delete(dir.resolve(PLAN));
    return recovered;
  }

  private void recover(LostSpan span, FleetFile fleet, String organization, ProgressBar progress)
      throws IOException {
    Optional<Ancestor> lost = ancestors(fleet).filter(it -> it.id().equals(span.fleet())).findAny();
    Backup backup = lost.map(Ancestor::backup).orElseGet(fleet::requireBackup).open(span.fleet());
    Set<String> done = reportedIds();
    List<Deleted> due =
        LateDeletes.in(
                backup.catalog(), span, lost.map(Ancestor::feedSequence).orElse(Long.MAX_VALUE))
            .stream()
            .filter(it -> !done.contains(it.id()))
            .toList();
    if (due.isEmpty()) {
      return;
    }
    ConfirmedEnds live = ConfirmedEnds.askedOf(admin);
    Present present =
        new Present(
            backup,
            shard ->
                lost.isPresent() || span.shards().contains(shard)
                    ? Optional.of(Position.getDefaultInstance())
                    : live.of(shard));
    // Where only some shards were lost, most deletes are of organizations that have lost nothing.
    var copies = new RecoveredCopies(admin, organization, /* mayReturn= */ lost.isPresent());
    Path folder = Files.createTempDirectory("flotilla-recovery");
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      new LastStates(backup, present, folder, new Uploads(copies, threads, progress)).write(due);
    } finally {
      MoreFiles.deleteRecursively(folder);
    }
  }

  /** Uploads a few files at once, and holds the replay up meanwhile. */
  private final class Uploads implements LastStates.Listener {
    private final Semaphore turns = new Semaphore(AT_ONCE);
    private final RecoveredCopies copies;
    private final ExecutorService threads;
    private final ProgressBar progress;

    Uploads(RecoveredCopies copies, ExecutorService threads, ProgressBar progress) {
      this.copies = copies;
      this.threads = threads;
      this.progress = progress;
    }

    @Override
    public void onFile(Deleted database, Path file, Instant lastWrite) {
      turns.acquireUninterruptibly();
      threads.execute(() -> {
        try {
          report(copies.make(database, file).put("last_write", lastWrite.toString()));
          Files.delete(file);
        } catch (IOException | RuntimeException e) {
          onProblem(database, e);
        } finally {
          turns.release();
        }
      });
    }

    @Override
    public void onUnreadable(Deleted database, Failure cause) {
      onProblem(database, cause);
    }

    private synchronized void onProblem(Deleted database, Exception cause) {
      problems.add(
          "%s/%s: %s"
              .formatted(database.slug(), database.database().getName(), cause.getMessage()));
    }

    private synchronized void report(ObjectNode copy) throws IOException {
      Files.writeString(dir.resolve(REPORT), copy + "\n", CREATE, APPEND);
      recovered.add(copy);
      progress.describe("Brought back " + recovered.size() + " deleted databases");
    }
  }

  private Set<String> reportedIds() throws IOException {
    Set<String> ids = new HashSet<>();
    if (FileChecks.exists(dir.resolve(REPORT))) {
      try (MappingIterator<JsonNode> lines =
          JSON.readerFor(JsonNode.class).readValues(dir.resolve(REPORT).toFile())) {
        while (lines.hasNextValue()) {
          ids.add(lines.nextValue().at("/deleted/id").asText());
        }
      }
    }
    return ids;
  }

  /** With {@code --url}, the folder may be that of quite another fleet. */
  private FleetFile fleet() throws IOException {
    FleetFile fleet = FleetFile.read(dir.resolve(FleetFile.NAME));
    if (!fleet.adminToken().equals(admin.token())) {
      throw new IOException(dir + " is the folder of another fleet");
    }
    return fleet;
  }

  private static Stream<Ancestor> ancestors(FleetFile fleet) {
    return Stream.iterate(fleet.restoredFrom(), Objects::nonNull, Ancestor::earlier);
  }

  private static Plan planIn(Path dir) throws IOException {
    return FileChecks.exists(dir.resolve(PLAN))
        ? JSON.readValue(dir.resolve(PLAN).toFile(), Plan.class)
        : new Plan("recovered-" + UUID.randomUUID().toString().substring(0, 8), List.of());
  }

  /** Gives those of the spans that the plan did not cover. */
  private static List<LostSpan> add(Path dir, List<LostSpan> spans) throws IOException {
    Plan plan = planIn(dir);
    List<LostSpan> added =
        spans.stream().filter(it -> plan.spans().stream().noneMatch(it::isWithin)).toList();
    if (!added.isEmpty()) {
      save(dir, plan, Stream.concat(plan.spans().stream(), added.stream()).toList());
    }
    return added;
  }

  private static void save(Path dir, Plan plan, List<LostSpan> spans) throws IOException {
    PrivateFiles.write(
        PrivateFiles.createFolder(dir).resolve(PLAN),
        JSON.writeValueAsBytes(new Plan(plan.organization(), spans)));
  }
}
