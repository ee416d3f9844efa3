package dev.flotilla.shard;

import com.google.protobuf.Empty;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.AwaitEntry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Holds back the answer to an import or a restore until the backup has it. Its source may be
 * deleted next, and a restore from the backup must not keep that delete and lose the copy.
 */
public final class CopyBackup {
  /** As far as a backup may be behind. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private CopyBackup() {}

  /** It never fails: the copy is made, and a repeat of it could replace later writes. */
  public static CompletableFuture<Empty> await(ShardClient shards, Route copy) {
    AwaitEntry request =
        AwaitEntry.newBuilder()
            .setShard(copy.getShard())
            .setSequence(copy.getSequence())
            .setBackedUp(true)
            .build();
    // A read is sent again if it times out, and so reaches a leader's successor too.
    return shards
        .read(copy.getShard(), ShardCalls.AWAIT_ENTRY, request, PATIENCE.dividedBy(2))
        .exceptionally(_ -> Empty.getDefaultInstance());
  }
}
