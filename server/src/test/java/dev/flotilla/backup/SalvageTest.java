package dev.flotilla.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.restore.Salvage;
import dev.flotilla.backup.restore.Salvage.Salvaged;
import dev.flotilla.pages.CommitWriter;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.catalog.MoveEnded;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.pages.Commit;
import dev.flotilla.wire.pages.Revision;
import dev.flotilla.wire.raft.CopyPart;
import dev.flotilla.wire.raft.LogEntry;
import dev.flotilla.wire.shard.Command;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SalvageTest {
  private static final int SHARD = 1000;
  private static final Route ROUTE =
      Route.newBuilder().setId(new UUID(0, 2).toString()).setShard(SHARD).setSequence(2).build();
  private static final Database APP =
      Database.newBuilder().setAccount(1).setName("app").setRoute(ROUTE).build();

  static List<Entry.Builder> endings() {
    return List.of(
        entry(3).setDatabaseDeleted(APP),
        entry(3).setObjectRemoved(APP),
        entry(3).setMoveEnded(MoveEnded.newBuilder().setDatabase(APP).setVacated(ROUTE)));
  }

  @ParameterizedTest
  @MethodSource("endings")
  void databaseThatTheCopysLogDropsIsWrittenAsItLastWas(Entry.Builder ending, @TempDir Path folder)
      throws IOException {
    Path copy = folder.resolve("copy");
    try (OutputStream file = new GZIPOutputStream(Files.newOutputStream(copy))) {
      CopyPart.newBuilder()
          .setShard(SHARD)
          .setFirstIndex(1)
          .addEntries(follow(entry(2).setDatabaseCreated(APP)))
          .addEntries(commitAt(900))
          .addEntries(follow(ending.setPreviousInShard(2)))
          .build()
          .writeDelimitedTo(file);
    }

    List<Salvaged> salvaged = Salvage.toFolder(copy, folder.resolve("salvaged"));

    assertThat(salvaged).extracting(Salvaged::lastWrite).containsExactly(Instant.ofEpochMilli(900));
    assertThat(salvaged.getFirst().file()).isNotEmptyFile();
  }

  private static Entry.Builder entry(long sequence) {
    return Entry.newBuilder().setSequence(sequence).setEpoch(1).setShard(SHARD);
  }

  private static ByteString follow(Entry.Builder entry) {
    return logged(Command.newBuilder().setEntry(entry).build().toByteString());
  }

  private static ByteString commitAt(long timeMillis) {
    Revision.Builder revision = Revision.newBuilder().setVersion(1).setTimeMillis(timeMillis);
    Commit commit = Commit.newBuilder().setLayer(2).setFamily(2).setRevision(revision).build();
    return logged(CommitWriter.convert(commit).command());
  }

  private static ByteString logged(ByteString command) {
    return LogEntry.newBuilder().setTerm(1).setCommand(command).build().toByteString();
  }
}
