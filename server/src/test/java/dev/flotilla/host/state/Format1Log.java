package dev.flotilla.host.state;

import static dev.flotilla.storage.Space.STATE;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.flotilla.host.HostRig;
import dev.flotilla.storage.Key;
import dev.flotilla.storage.View;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.host.Expiry;
import dev.flotilla.wire.host.RowsRead;
import dev.flotilla.wire.pages.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** A seeded run of the commands that format 1 logged. Page records are opaque to a replica. */
final class Format1Log {
  static final int DATABASES = 5;

  private Format1Log() {}

  static Database database(long sequence) {
    Database.Builder database = Database.newBuilder().setAccount(sequence % 2).setLedgerShard(1);
    database
        .getRouteBuilder()
        .setId("id-" + sequence)
        .setSequence(sequence)
        .setShard(HostRig.SHARD);
    return database.setName("db-" + sequence).build();
  }

  static List<DataCommand> commands() {
    Random random = new Random(1);
    long[] versions = new long[DATABASES + 1];
    List<DataCommand> commands = new ArrayList<>();
    for (int step = 1; step <= 500; step++) {
      int layer = 1 + random.nextInt(DATABASES);
      Commit.Builder commit =
          Commit.newBuilder().setLayer(layer).setFamily(layer).setRowsWritten(2);
      commit
          .getRevisionBuilder()
          .setVersion(++versions[layer])
          .setTimeMillis(10_000L * step)
          .setPageCount(9)
          .setPagesInUse(1 + random.nextInt(9));
      commit.setClockMillis(random.nextInt(50) == 0 ? step : 0);
      int parts = random.nextInt(10) == 0 ? 3 : 1;
      for (int part = 0; part < parts; part++) {
        commit.clearPages().setPart(part).setMore(part < parts - 1);
        commit
            .addPagesBuilder()
            .setPage(1 + 3 * part + random.nextInt(3))
            .setFirst(random.nextBoolean())
            .setRecord(ByteString.copyFromUtf8("record " + step));
        DataCommand.Builder command = DataCommand.newBuilder().setCommit(commit);
        if (!commit.getMore()) {
          command
              .getReceiptBuilder()
              .setKey(step % 7 == 0 ? "key-" + step : "")
              .getAttemptBuilder()
              .setNumber(step);
        }
        commands.add(command.build());
      }
      if (step % 40 == 0) {
        commands.add(
            DataCommand.newBuilder()
                .setExpiry(Expiry.newBuilder().putFloors(layer, commit.getRevision()))
                .build());
        commands.add(
            DataCommand.newBuilder()
                .setRowsRead(RowsRead.newBuilder().putDatabases(layer, step))
                .build());
      }
    }
    return commands;
  }

  static String hash(View store) {
    Hasher hasher = Hashing.sha256().newHasher();
    try (View.Scan scan = store.scanPrefix(STATE, new Key().int32(HostRig.SHARD).bytes())) {
      while (scan.next()) {
        hasher.putInt(scan.key().length).putBytes(scan.key()).putBytes(scan.value());
      }
    }
    return hasher.hash().toString();
  }
}
