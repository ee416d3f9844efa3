package dev.flotilla.backup.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.flotilla.backup.CallingThread;
import dev.flotilla.backup.MemoryBlobs;
import dev.flotilla.backup.archive.Backup;
import dev.flotilla.backup.archive.Verifier;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.runtime.Failure;
import dev.flotilla.sim.SimBucket;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.backup.BackedUpShard;
import dev.flotilla.sim.fleet.backup.ObjectFault;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.raft.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A fleet is lost just as it has claimed all of its writes for its backup. Then each object in turn
 * is removed, damaged and made unreadable. Every reader must give what it gives from the sound
 * backup, or fail and name what is missing, and then {@code verify} must find a fault too.
 */
class EveryObjectTest {
  private final Map<String, Function<Backup, Object>> readers = new LinkedHashMap<>();
  private final SoftAssertions softly = new SoftAssertions();
  private Path folder;
  private int shard;

  @ParameterizedTest
  @CsvSource({
    "true, false, bundles drafts log marks parts pointers snapshots",
    "true, true, bundles drafts log marks parts places pointers snapshots",
    "false, true, drafts log marks parts places snapshots"
  })
  void readerGivesAllOrNamesWhatIsMissing(
      boolean isBucket, boolean changesPlace, String kinds, @TempDir Path folder) {
    this.folder = folder;
    try (BackedUpShard rig = new BackedUpShard(Duration.ofSeconds(160), isBucket)) {
      live(rig, isBucket, changesPlace);
      Map<String, Object> whole = new LinkedHashMap<>();
      readers.forEach((name, reader) -> whole.put(name, reader.apply(open(rig))));
      assertThat(faults(open(rig))).isEmpty();

      Set<String> struck = new TreeSet<>();
      for (SimBucket place : rig.backup.places()) {
        MemoryBlobs store = place.objects();
        for (String path : store.names("")) {
          if (path.matches("fleet/(catalog|bundles|shard-%s)/.*".formatted(shard))) {
            struck.add(path.replaceAll(".*/([a-z]+)/[^/]*", "$1"));
            for (ObjectFault fault : ObjectFault.values()) {
              Runnable undo = fault.strike(store, path);
              check(rig, whole, fault, path);
              undo.run();
            }
          }
        }
      }
      softly.assertAll();
      assertThat(String.join(" ", struck)).isEqualTo(kinds);
    }
  }

  private void live(BackedUpShard rig, boolean isBucket, boolean changesPlace) {
    shard = rig.shard.number;
    Database gone = rig.addNeighbor("gone");
    rig.shard.write(1);
    rig.awaitClaim();
    if (changesPlace) {
      rig.changePlace(isBucket);
    }
    int snapshots = rig.archive().snapshots().size();
    while (rig.archive().snapshots().size() == snapshots) {
      rig.shard.write(1);
      rig.shard.runSeconds(5);
    }
    Instant past = rig.now();
    rig.shard.runSeconds(1);
    rig.shard.write(1);
    rig.shard.runSeconds(5);
    rig.world.await(Demand.write(rig.edge(), gone));
    rig.world.await(NewDatabases.delete(rig.edge(), rig.shard.account, gone.getName(), ""));
    Database last =
        rig.world.await(
            NewDatabases.create(rig.edge(), rig.shard.account, NewDatabases.empty("last")));
    Instant beforeLastWrite = rig.now().minusMillis(100);
    rig.shard.write(1);
    long index = rig.shard.replica(rig.shard.a).orElseThrow().getAppliedIndex();
    long sequence = last.getRoute().getSequence();
    rig.awaitClaim();

    readers.put("export", it -> export(it, "app", Optional.empty()));
    readers.put("export of a time", it -> export(it, "app", Optional.of(past)));
    readers.put("export of a deleted one", it -> export(it, gone.getName(), Optional.empty()));
    readers.put("fleet restore", it -> new CatalogRestore(it).sequence() >= sequence);
    readers.put("shard restore", it -> load(it) >= index);
    LostSpan span = new LostSpan("fleet", List.of(shard), past.toEpochMilli(), Long.MAX_VALUE);
    readers.put("recovery", it -> recover(it, span));

    assertThat(export(open(rig), "app", Optional.empty()).lastWrite()).isAfter(beforeLastWrite);
    assertThat(new CatalogRestore(open(rig)).sequence()).isGreaterThanOrEqualTo(sequence);
    assertThat(load(open(rig))).isGreaterThanOrEqualTo(index);
    assertThat(recover(open(rig), span))
        .containsExactly(export(open(rig), gone.getName(), Optional.empty()));
  }

  private void check(BackedUpShard rig, Map<String, Object> whole, ObjectFault fault, String path) {
    // Nothing need have the name of an object that is gone.
    String named =
        fault != ObjectFault.REMOVED
            ? path
            : path.contains("/catalog/") ? "catalog" : "shard." + shard;
    List<String> refusals = new ArrayList<>();
    readers.forEach((name, reader) -> {
      try {
        softly
            .assertThat(reader.apply(open(rig)))
            .as("%s with %s %s", name, path, fault)
            .isEqualTo(whole.get(name));
      } catch (Failure failure) {
        refusals.add(failure.getMessage());
        softly
            .assertThat(failure.getMessage())
            .as("%s with %s %s", name, path, fault)
            .containsPattern(named);
      }
    });
    if (!refusals.isEmpty()) {
      softly
          .assertThat(faults(open(rig)))
          .as("verify with %s %s: %s", path, fault, refusals)
          .containsPattern(named);
    }
  }

  private static Backup open(BackedUpShard rig) {
    return rig.backup.stored().patient(new CallingThread());
  }

  private static String faults(Backup backup) {
    return String.join(
        "; ", Verifier.verify(backup).stream().flatMap(it -> it.faults().stream()).toList());
  }

  private record Content(String hash, Instant lastWrite) {
    static Content of(Path file, Instant lastWrite) {
      try {
        return new Content(
            Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString(), lastWrite);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Content export(Backup backup, String name, Optional<Instant> at) {
    Path file = folder.resolve("export.db");
    try {
      var wanted = new DatabaseSearch.Wanted("org", Optional.empty(), name, at);
      return Content.of(
          file, new DatabaseSearch(backup, lostFleet(backup)).toFile(wanted, file).lastCommit());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gives the last entry that a load would have. */
  private long load(Backup backup) {
    ShardReading.Read read =
        new ShardReading(
                backup.placesOf(shard),
                Long.MAX_VALUE,
                /* takesLess= */ false,
                new ShardReading.Sink() {})
            .read();
    assertThat(read.missing()).isEmpty();
    return read.chain().end().index();
  }

  private List<Content> recover(Backup backup, LostSpan span) {
    List<Content> found = new ArrayList<>();
    List<Failure> failures = new ArrayList<>();
    var listener =
        new LastStates.Listener() {
          @Override
          public void onFile(LateDeletes.Deleted database, Path file, Instant lastWrite) {
            found.add(Content.of(file, lastWrite));
          }

          @Override
          public void onUnreadable(LateDeletes.Deleted database, Failure cause) {
            failures.add(cause);
          }
        };
    new LastStates(backup, lostFleet(backup), folder, /* takesLess= */ false, listener)
        .write(LateDeletes.in(backup.catalog(), span, Long.MAX_VALUE));
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return found;
  }

  private static Present lostFleet(Backup backup) {
    return new Present(backup, _ -> Optional.of(Position.getDefaultInstance()));
  }
}
