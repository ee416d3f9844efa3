package dev.flotilla.cli.restore;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.OwedRecoveries;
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
import dev.flotilla.runtime.Failure.Code;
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
 * LostSpan}. The hosts note in the backup that it is owed: see {@link OwedRecoveries}. Its plan and
 * its progress are in the fleet's folder, so a repeat finishes it.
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
  private final boolean takesLess;
  private final List<JsonNode> recovered = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();

  /** With {@code takesLess}, it does without what the backup has lost. */
  DeleteRecovery(Path dir, ManagementClient admin, boolean takesLess) {
    this.takesLess = takesLess;
    this.dir = dir;
    this.admin = admin;
  }

  /**
   * Plans it for a new fleet, which may have no backup for its hosts' notes, along with what the
   * lost one had yet to bring back.
   */
  public static void planForFleet(FleetFile lost, Path lostDir, FleetFile heir, Path dir)
      throws IOException {
    Backup backup = lost.requireBackup().open(lost.id());
    add(dir, planIn(lostDir).spans());
    add(dir, LostSpan.of(backup.owedRecoveries().list(), lost.id()));
    add(dir, LostSpan.ofFleet(backup, /* areNoted= */ heir.backup() != null));
  }

  /**
   * Does all that is owed, and gives a report of each database that has come back.
   *
   * @param hasRestored this command has restored a shard of databases
   * @param lostShards those that still have no copy
   */
  List<JsonNode> finish(boolean hasRestored, List<Integer> lostShards) throws IOException {
    FleetFile fleet;
    try {
      fleet = fleet();
    } catch (IOException | IllegalArgumentException e) {
      if (hasRestored
          || admin
              .at("status")
              .get()
              .path("warnings")
              .toString()
              .contains(OwedRecoveries.WARNING)) {
        throw unfinished("that needs the fleet's folder as --dir: " + e.getMessage());
      }
      return List.of();
    }
    Optional<OwedRecoveries> notes =
        Optional.ofNullable(fleet.backup()).map(it -> it.open(fleet.id()).owedRecoveries());
    try {
      List<OwedRecoveries.Owed> owed = notes.map(OwedRecoveries::list).orElse(List.of());
      add(dir, LostSpan.of(owed, fleet.id()));
      recoverAll(fleet, lostShards);
      notes.ifPresent(it -> it.remove(owed));
    } catch (Failure failure) {
      throw unfinished(failure.getMessage());
    }
    Files.deleteIfExists(dir.resolve(PLAN));
    return recovered;
  }

  private static IOException unfinished(String cause) {
    return new IOException(
        ("not all databases that were deleted after the backup's end are back (%s). Run `flotilla"
                + " shard restore --accept-data-loss` again; with `--accept-older` it does without"
                + " those that it cannot bring back")
            .formatted(cause));
  }

  private void recoverAll(FleetFile fleet, List<Integer> lostShards) throws IOException {
    Plan plan = planIn(dir);
    try (ProgressBar progress = new ProgressBar("Looking for databases that were just deleted")) {
      for (LostSpan span : plan.spans()) {
        try {
          recover(span, fleet, plan.organization(), lostShards, progress);
        } catch (Failure failure) {
          onProblem(failure.getMessage(), failure);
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
      throw unfinished(
          "%s problems; the first: %s".formatted(problems.size(), problems.getFirst()));
    }
  }

  /** What may pass by itself is never given up. */
  private synchronized void onProblem(String problem, Exception cause) {
    boolean isLasting =
        cause instanceof Failure failure
            ? failure.code() != Code.UNAVAILABLE
            : RecoveredCopies.isLasting(cause);
    if (takesLess && isLasting) {
      System.err.println("Not brought back: " + problem);
    } else {
      problems.add(problem);
    }
  }

  private void recover(
      LostSpan span,
      FleetFile fleet,
      String organization,
      List<Integer> lostShards,
      ProgressBar progress)
      throws IOException {
    Optional<Ancestor> lost = ancestors(fleet).filter(it -> it.id().equals(span.fleet())).findAny();
    Backup backup = lost.map(Ancestor::backup).orElseGet(fleet::requireBackup).open(span.fleet());
    if (takesLess) {
      backup = backup.searchingWhatAnswers();
    }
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
    if (!lostShards.isEmpty()) {
      throw Code.UNAVAILABLE.because(
          "their copies may need any shard, and these have no copy yet: " + lostShards);
    }
    ConfirmedEnds live = ConfirmedEnds.askedOf(admin, takesLess);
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
      new LastStates(backup, present, folder, takesLess, new Uploads(copies, threads, progress))
          .write(due);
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

    private void onProblem(Deleted database, Exception cause) {
      DeleteRecovery.this.onProblem(
          "%s/%s: %s".formatted(database.slug(), database.database().getName(), cause.getMessage()),
          cause);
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

  private static void add(Path dir, List<LostSpan> spans) throws IOException {
    Plan plan = planIn(dir);
    List<LostSpan> added =
        spans.stream().filter(it -> plan.spans().stream().noneMatch(it::isWithin)).toList();
    if (!added.isEmpty()) {
      List<LostSpan> all = Stream.concat(plan.spans().stream(), added.stream()).toList();
      PrivateFiles.write(
          PrivateFiles.createFolder(dir).resolve(PLAN),
          JSON.writeValueAsBytes(new Plan(plan.organization(), all)));
    }
  }
}
