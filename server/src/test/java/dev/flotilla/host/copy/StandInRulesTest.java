package dev.flotilla.host.copy;

import static dev.flotilla.host.HostRig.GRANT;
import static dev.flotilla.host.HostRig.SHARD;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.flotilla.host.HostRig;
import dev.flotilla.host.OneDatabase;
import dev.flotilla.protocol.CopyCalls;
import dev.flotilla.protocol.EdgeCalls;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.copy.ReadPages;
import dev.flotilla.wire.copy.Requester;
import dev.flotilla.wire.copy.RestoreDatabase;
import dev.flotilla.wire.copy.Snapshot;
import dev.flotilla.wire.copy.UploadPart;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** An upload or a restore that meets a change of its database's rules ends before that holds. */
class StandInRulesTest extends OneDatabase {
  @Test
  void anUploadDoes() {
    Snapshot file = rig.snapshot(database);
    int count = file.getRevision().getPageCount();
    var read = ReadPages.newBuilder().setSnapshot(file).setFirst(1).setCount(count);
    ByteString pages = world.await(rig.call(SHARD, CopyCalls.READ, read.build())).getBytes();
    var part =
        UploadPart.newBuilder()
            .setGrant(GRANT)
            .setUpload(1)
            .setFirst(1)
            .setPages(pages)
            .setPageCount(count);

    raceWithBlock(
        target -> rig.call(SHARD, CopyCalls.UPLOAD, part.setRoute(target.getRoute()).build()));
  }

  @Test
  void aRestoreDoes() {
    world
        .context("test")
        .network()
        .serve(EdgeCalls.RESTORE_AWAITED, (_, _) -> completedFuture(Empty.getDefaultInstance()));
    var restore =
        RestoreDatabase.newBuilder()
            .setGrant(GRANT)
            .setContent(rig.snapshot(database))
            .setRequester(Requester.newBuilder().setEdge("test"));

    raceWithBlock(
        target -> rig.call(SHARD, CopyCalls.RESTORE, restore.setRoute(target.getRoute()).build()));
  }

  private void raceWithBlock(Consumer<Database> write) {
    Set<Long> versions = new HashSet<>();
    HostRig.HOSTS.forEach(it -> world.machine(it).disk().setSyncTime(Duration.ofMillis(100)));
    for (int millis = 0; millis < 300; millis += 10) {
      Database target = rig.create();
      Database.Builder blocked = target.toBuilder();
      blocked.getConfigurationBuilder().setBlockWrites(true);
      world.after(Duration.ofMillis(millis), () -> write.accept(target));
      world.runFor(Duration.ofMillis(100));
      rig.feed(SHARD, Entry.newBuilder().setDatabaseChanged(blocked));
      world.await(rig.enforce(target));
      long version = versionOf(target);

      world.runFor(Duration.ofSeconds(1));

      assertThat(versionOf(target)).as("the version, %s ms in", millis).isEqualTo(version);
      versions.add(version);
    }
    assertThat(versions).as("some came in time, and some did not").hasSize(2);
  }

  private long versionOf(Database target) {
    return rig.snapshot(target).getRevision().getVersion();
  }
}
