package dev.flotilla.sim.fleet.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.flotilla.backup.upload.UploadSizes;
import dev.flotilla.edge.Edge;
import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.edge.manage.NewDatabases;
import dev.flotilla.fleet.Limits;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.sim.Machine;
import dev.flotilla.sim.World;
import dev.flotilla.sim.fleet.Demand;
import dev.flotilla.sim.fleet.Fleet;
import dev.flotilla.sim.fleet.FleetBackup;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.sim.fleet.judge.BackupPromises;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.UpdateAccount;
import dev.flotilla.wire.pages.Checkpoint;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What tenants have written, as a bucket's objects and a restore have it. */
class BackupContentTest {
  private static final Duration RETENTION = Duration.ofSeconds(60);
  private static final String SECRET = "the secret of a tenant";

  private final Fleet fleet = OneShard.GLOBE.switchOn(1, Set.of(), Limits.DEFAULT);
  private final World world = fleet.world();
  private final FleetBackup backup =
      new FleetBackup(fleet, RETENTION, /* isBucket= */ true, UploadSizes.DEFAULT);
  private final BackupPromises promises = new BackupPromises(fleet, backup);
  private final OneShard shard;

  BackupContentTest() {
    world.machines().forEach(Machine::restart);
    fleet.awaitHealth();
    shard = new OneShard(fleet);
  }

  @AfterEach
  void close() {
    backup.close();
    fleet.close();
  }

  /** As a branch, the deleted database shares its shard and its parts with one that stays. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedDataLeavesAfterTheRetentionAndAQuarter(boolean losesLeader) {
    shard.write(3);
    var branch = NewDatabases.branch("doomed", "", "app");
    Database doomed = world.await(NewDatabases.create(edge(), shard.account, branch));
    world.await(Demand.write(edge(), doomed, "INSERT INTO t VALUES ('%s')".formatted(SECRET)));
    checkpoint(doomed.getName(), "kept");
    shard.runSeconds(40);
    assertThat(objectsWithSecret()).anyMatch(it -> it.contains("/parts/"));

    world.await(Demand.write(edge(), doomed, "INSERT INTO t VALUES ('%s 2')".formatted(SECRET)));
    shard.runSeconds(5);
    assertThat(objectsWithSecret()).anyMatch(it -> it.matches(".*/(bundles|log)/.*"));
    world.await(NewDatabases.delete(edge(), shard.account, doomed.getName(), ""));
    if (losesLeader) {
      shard.a.crash();
    }
    shard.runSeconds(55);
    assertThat(objectsWithSecret()).isNotEmpty();
    world.runFor(RETENTION.dividedBy(4).plusSeconds(5));

    assertThat(objectsWithSecret()).isEmpty();
    assertThat(shard.count()).isEqualTo(3);
  }

  @Test
  void checkpointsComeBackThoughTheirHistoryAndTheirLogAreGone() {
    UpdateAccount brief =
        UpdateAccount.newBuilder().setAccount(shard.account.account()).setHistorySeconds(1).build();
    world.await(edge().management().accounts().update(brief, now()));
    shard.write(2);
    checkpoint("app", "in-snapshot");
    shard.write(3);
    world.runFor(RETENTION.multipliedBy(2));
    assertThat(checkpoints().getFirst().getKeptPages()).isPositive();
    checkpoint("app", "in-log");
    shard.write(1);

    promises.loseHostsAndRestore();

    assertThat(checkpoints())
        .extracting(Checkpoint::getName)
        .containsExactly("in-snapshot", "in-log");
    assertThat(List.of(rowsAt("in-snapshot"), rowsAt("in-log"), shard.count()))
        .containsExactly(2L, 5L, 6L);
  }

  @Test
  @ExpectedToFail("a delete that the backup lacks")
  void aCheckpointsDeleteIsConfirmedOnlyOnceTheBackupHasIt() {
    shard.write(1);
    checkpoint("app", "doomed");
    shard.runSeconds(10);
    backup.main.setFailureRate(1);

    var delete = edge().management().checkpoints().delete(shard.account, "app", "doomed", now());
    world.runUntil(delete::isDone);

    assertThat(delete).as("a delete that the backup lacks").isCompletedExceptionally();
  }

  private long rowsAt(String checkpoint) {
    var branch = NewDatabases.fromCheckpoint(checkpoint, "app", checkpoint);
    return world.await(
        Demand.count(edge(), world.await(NewDatabases.create(edge(), shard.account, branch))));
  }

  private void checkpoint(String database, String name) {
    world.await(edge().management().checkpoints().create(shard.account, database, name, now()));
  }

  private List<Checkpoint> checkpoints() {
    return world
        .await(edge().management().checkpoints().list(shard.account, "app"))
        .getCheckpointsList();
  }

  private List<String> objectsWithSecret() {
    return backup.main.objects().objects.entrySet().stream()
        .filter(it -> new String(expanded(it.getValue()), ISO_8859_1).contains(SECRET))
        .map(it -> it.getKey())
        .toList();
  }

  /** See {@code ObjectCodec}. */
  private static byte[] expanded(byte[] object) {
    if (object[1] != 1) {
      return object;
    }
    var compressed = new ByteArrayInputStream(object, 2, object.length - 2 - Integer.BYTES);
    try (InputStream input = new ZstdInputStreamNoFinalizer(compressed)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Edge edge() {
    return fleet.edge(shard.client);
  }

  private Deadline now() {
    return new Deadline(shard.client.context().loop());
  }
}
