package dev.flotilla.host.state;

import static dev.flotilla.host.HostRig.SHARD;
import static dev.flotilla.host.state.Format1Log.DATABASES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.pages.Page;
import dev.flotilla.pages.Volumes;
import dev.flotilla.sim.MemoryStore;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.shard.Receipt;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ShardStateTest {
  @Test
  void aSmallCommitReadsNothingAndPutsLittleMoreThanItsPage() {
    Copy copy = new Copy(/* cached= */ DATABASES, /* checkpointEvery= */ 1_000);
    copy.commit(1, 1);
    copy.reads = 0;
    copy.puts = 0;

    for (int version = 2; version <= 1_001; version++) {
      copy.commit(1, version);
    }

    assertThat(copy.reads).isZero();
    assertThat(copy.puts).isBetween(1_000, 1_080);
  }

  @Test
  void replicasHoldTheSameBytesWheneverTheyCheckpointAndWhateverTheyCache() {
    List<Copy> copies = List.of(new Copy(100, 1), new Copy(100, 10_000), new Copy(1, 7));
    for (Copy copy : copies) {
      Random random = new Random(1);
      int[] versions = new int[DATABASES + 1];
      for (int step = 0; step < 2_000; step++) {
        int layer = 1 + random.nextInt(DATABASES);
        copy.commit(layer, ++versions[layer]);
        if (step % 97 == 0) {
          Revision head = copy.state.records.get(layer).orElseThrow().getVolume().getHead();
          copy.apply(
              DataCommand.newBuilder()
                  .setExpiry(Expiry.newBuilder().putFloors(layer, head))
                  .build());
        }
      }
      copy.write(batch -> copy.state.delete(copy.index, Format1Log.database(2), batch));
    }

    assertThat(copies.stream().map(Copy::hash).distinct()).hasSize(1);
  }

  /**
   * Replicas stop at different entries for an upgrade, and apply the rest of the old log after it.
   */
  @Test
  void theLogOfFormat1GivesTheBytesThatItGaveThen() {
    Copy copy = new Copy(2, 13);
    Format1Log.commands().forEach(copy::apply);
    copy.write(batch -> copy.state.delete(copy.index, Format1Log.database(1), batch));

    // What release 0.1.0 stores for these commands.
    assertThat(copy.hash())
        .isEqualTo("42ec54e3c841b904f0e6bf73c1419e6bce8173b07ed268b38228c8112b86aa6b");
  }

  @Test
  void largeAnswersPastADaysBoundAreLeftOutOfTheirReceipts() {
    Copy copy = new Copy(DATABASES, 1_000);
    Receipt.Builder receipt =
        Receipt.newBuilder().setAnswer(ByteString.copyFrom(new byte[64 << 10]));
    for (int version = 1; version <= 2_049; version++) {
      copy.commit(1, version, receipt.setKey("key-" + version).build());
    }
    copy.commit(2, 1, receipt.setKey("of another account").build());

    assertThat(copy.state.receipts.find(1, "key-2048").orElseThrow().hasAnswer()).isTrue();
    assertThat(copy.state.receipts.find(1, "key-2049").orElseThrow().hasAnswer()).isFalse();
    assertThat(copy.state.receipts.find(2, receipt.getKey())).contains(receipt.build());
  }

  @Test
  void aDatabaseThatFillsItsRoomForKeysLeavesSomeToItsAccountsOthers() {
    Copy copy = new Copy(DATABASES, 1_000);
    long account = Format1Log.database(1).getAccount();
    long room = 60 << 20;
    Receipt.Builder receipt =
        Receipt.newBuilder().setAnswer(ByteString.copyFrom(new byte[64 << 10]));
    for (int version = 1; copy.state.receipts.hasRoomFor(account, 1, room); version++) {
      copy.commit(1, version, receipt.setKey("key-" + version).build());
    }
    assertThat(copy.state.receipts.bytesToday(account)).isBetween(room, room + room / 20);
    assertThat(copy.state.receipts.hasRoomFor(account, 3, room)).isTrue();
  }

  @Test
  void everyReceiptCountsForItsAccountUntilTheDayEnds() {
    Copy copy = new Copy(DATABASES, 1_000);
    long account = Format1Log.database(1).getAccount();
    Receipt small =
        Receipt.newBuilder().setKey("key").setAnswer(ByteString.copyFrom(new byte[100])).build();
    copy.commit(1, 1, small);
    copy.commit(1, 2, Receipt.newBuilder().setKey("cut").build());
    copy.commit(1, 3);
    assertThat(copy.state.receipts.bytesToday(account)).isBetween(112L, 130L);
    assertThat(copy.state.receipts.bytesToday(Format1Log.database(2).getAccount())).isZero();

    for (long period = Duration.ofDays(1).dividedBy(Receipts.PERIOD); period > 0; period--) {
      copy.apply(DataCommand.newBuilder().setOlder(true).build());
    }
    assertThat(copy.state.receipts.bytesToday(account)).isZero();
    assertThat(copy.state.receipts.find(1, "key")).contains(small);
  }

  private static final class Copy implements View, ShardState.Listener {
    final MemoryStore store = new MemoryStore();
    final ShardState state;
    final int checkpointEvery;
    long index;
    int reads;
    int puts;

    Copy(int cached, int checkpointEvery) {
      this.state = new ShardState(this, SHARD, () -> cached, this);
      this.checkpointEvery = checkpointEvery;
      for (int sequence = 1; sequence <= DATABASES; sequence++) {
        Database database = Format1Log.database(sequence);
        write(batch -> state.create(index, database, batch));
      }
    }

    void commit(long layer, int version) {
      commit(layer, version, Receipt.getDefaultInstance());
    }

    void commit(long layer, int version, Receipt receipt) {
      Revision.Builder revision = Revision.newBuilder().setVersion(version).setTimeMillis(index);
      CommitWriter writer = new CommitWriter();
      writer.begin(
          state.volumes.reader(layer, Volumes.empty(0)),
          revision.setPageCount(1).setPagesInUse(1).build(),
          index);
      writer.add(1, null, new byte[Page.BYTES]);
      write(batch ->
          state.commit(index, new CommitEntry(Receipts.attach(receipt, writer.end(1))), batch));
    }

    void apply(DataCommand command) {
      write(batch -> state.apply(index, command, batch));
    }

    void write(Consumer<Batch> entry) {
      Batch batch = new Batch();
      index++;
      entry.accept(batch);
      if (index % checkpointEvery == 0) {
        state.checkpoint(batch);
      }
      puts += batch.changes().size();
      store.write(batch);
    }

    String hash() {
      write(state::checkpoint);
      return Format1Log.hash(store);
    }

    @Override
    public byte[] get(Space space, byte[] key) {
      reads++;
      return store.get(space, key);
    }

    @Override
    public Scan scan(Space space, byte[] from, byte[] until) {
      reads++;
      return store.scan(space, from, until);
    }
  }
}
