package dev.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.consensus.Restoration;
import dev.flotilla.known.ExpectedToFail;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.ScratchStore;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.Store;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.move.Depart;
import dev.flotilla.wire.move.Departure;
import dev.flotilla.wire.move.Departure.Stage;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.shard.Command;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A data shard's state beside its archive. Both start with two databases of one commit each. */
class CommitWitnessTest {
  private static final int SHARD = 1000;
  private static final long BUSY = 1;
  private static final long QUIET = 2;

  private final MemoryBlobs blobs = new MemoryBlobs();
  private final ArchivedLog archived =
      new ArchivedLog(new Backup(blobs, "fleet", Duration.ofDays(1)).shard(SHARD));
  private ScratchStore store;
  private ShardReplay shard;
  private long index;

  @BeforeEach
  void begin(@TempDir Path folder) throws IOException {
    store = ScratchStore.in(folder);
    shard = new ShardReplay(store, SHARD);
    archived.snapshot(0);
    inBoth(create(BUSY), create(QUIET), commit(BUSY, 1, 100), commit(QUIET, 1, 100));
  }

  @AfterEach
  void end() throws IOException {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 500})
  void theSameHistoryAgreesHoweverFarItGoesOn(int later) {
    inBoth(commit(BUSY, 2, 200), commit(BUSY, 3, 200));
    LongStream.range(0, later).forEach(it -> inState(commit(BUSY, 4 + it, 200 + it / 2)));
    assertThat(differ()).isFalse();

    inState(expire(BUSY, 3, 200), expire(QUIET, 1, 100));
    assertThat(differ()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 500})
  void aLostCommitShowsWhetherOrNotAnotherHasItsVersion(int later) {
    inArchive(commit(BUSY, 2, 200));
    LongStream.range(0, later).forEach(it -> inState(commit(BUSY, 2 + it, 900 + it)));

    assertThat(differ()).isTrue();
  }

  @Test
  void aLostCommitShowsBehindASnapshotAndEntriesThatSayNothing() {
    inArchive(commit(QUIET, 2, 200));
    archived.snapshot(300);
    inArchive(commit(BUSY, 2, 400));
    inArchive(LogEntry.newBuilder().setTerm(1).build().toByteString(), expire(QUIET, 1, 100));
    inState(commit(BUSY, 2, 900), commit(BUSY, 3, 950), expire(BUSY, 3, 950));

    assertThat(differ()).isTrue();
  }

  @Test
  @ExpectedToFail("the loss is seen")
  void aLostCommitShowsThoughItsDatabaseHasGivenUpThatHistory() {
    inArchive(commit(BUSY, 2, 200));
    inState(commit(BUSY, 2, 900), commit(BUSY, 3, 950), expire(BUSY, 3, 950));

    assertThat(differ()).as("the loss is seen").isTrue();
  }

  @Test
  void aCommitOfADeletedDatabaseIsNoLoss() {
    inBoth(commit(BUSY, 2, 200));
    inState(follow(3, Entry.newBuilder().setDatabaseDeleted(database(BUSY))));

    assertThat(differ()).isFalse();
  }

  @Test
  void aCommitThatAMoveLeftOutIsNoLoss() {
    inBoth(depart(Stage.COPYING), depart(Stage.FROZEN), commit(BUSY, 2, 200));
    inState(own(DataCommand.newBuilder().setUndoDeparture(BUSY)), commit(BUSY, 2, 900));

    assertThat(differ()).isFalse();
  }

  @Test
  void anUnfinishedCommitIsNoLoss() {
    inBoth(logged(CommitWriter.convert(revised(BUSY, 2, 200).setMore(true).build()).command()));

    assertThat(differ()).isFalse();
  }

  @Test
  void whatAnOverrideGaveUpIsNoLoss() {
    inArchive(commit(BUSY, 2, 200));
    archived.term = 1L << 32;
    archived.snapshot(300);

    assertThat(differ()).isFalse();
  }

  @Test
  void aDamagedObjectSaysNothing() {
    inBoth(commit(BUSY, 2, 200));
    blobs.objects.put(blobs.names("/log/").getLast(), new byte[0]);

    assertThat(differ()).isFalse();
  }

  private boolean differ() {
    Batch batch = new Batch();
    shard.state.checkpoint(batch);
    store.write(batch);
    return new LastCommits(archived.archive, new CommitWitness(new Unchanging(store), SHARD))
        .differ(archived.archive.latest());
  }

  private void inBoth(ByteString... entries) {
    inArchive(entries);
    inState(entries);
  }

  private void inArchive(ByteString... entries) {
    archived.add(archived.end.timeMillis() + 1, entries);
  }

  private void inState(ByteString... entries) {
    for (ByteString entry : entries) {
      shard.apply(++index, Restoration.commandOf(entry));
    }
  }

  private static Database database(long layer) {
    return Database.newBuilder()
        .setName("db-" + layer)
        .setRoute(Route.newBuilder().setShard(SHARD).setSequence(layer))
        .build();
  }

  private static ByteString create(long layer) {
    return follow(layer, Entry.newBuilder().setDatabaseCreated(database(layer)));
  }

  private static ByteString follow(long sequence, Entry.Builder entry) {
    entry.setSequence(sequence).setPreviousInShard(sequence - 1).setShard(SHARD);
    return logged(Command.newBuilder().setEntry(entry).build().toByteString());
  }

  private static Revision revision(long version, long timeMillis) {
    return Revision.newBuilder().setVersion(version).setTimeMillis(timeMillis).build();
  }

  private static Commit.Builder revised(long layer, long version, long timeMillis) {
    return Commit.newBuilder()
        .setLayer(layer)
        .setFamily(layer)
        .setRevision(revision(version, timeMillis));
  }

  private static ByteString commit(long layer, long version, long timeMillis) {
    return logged(CommitWriter.convert(revised(layer, version, timeMillis).build()).command());
  }

  private static ByteString expire(long layer, long version, long timeMillis) {
    Expiry.Builder expiry = Expiry.newBuilder().putFloors(layer, revision(version, timeMillis));
    return own(DataCommand.newBuilder().setExpiry(expiry));
  }

  private static ByteString depart(Stage stage) {
    Departure.Builder departure =
        Departure.newBuilder().setStage(stage).setDestination(Route.newBuilder().setSequence(9));
    return own(
        DataCommand.newBuilder()
            .setDepart(
                Depart.newBuilder().setSource(database(BUSY).getRoute()).setDeparture(departure)));
  }

  private static ByteString own(DataCommand.Builder command) {
    return logged(
        Command.newBuilder().setOwn(command.build().toByteString()).build().toByteString());
  }

  private static ByteString logged(ByteString command) {
    return LogEntry.newBuilder().setTerm(1).setCommand(command).build().toByteString();
  }

  private record Unchanging(View view) implements Store.Snapshot {
    @Override
    public byte @Nullable [] get(Space space, byte[] key) {
      return view.get(space, key);
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      return view.scan(space, from, until);
    }

    @Override
    public void close() {}
  }
}
