package dev.flotilla.backup;

import com.google.protobuf.ByteString;
import dev.flotilla.catalog.Changes;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.shard.Command;
import java.util.function.Predicate;

/**
 * Picks, from a shard's commands in order, those that a restored catalog allows. It passes over the
 * feed entries that the catalog lacks, and keeps all later writes to the databases that it has.
 */
final class WithinCatalog implements Predicate<ByteString> {
  private final long lastEntry;

  /** The shard went on to collect the pages of a database that now stays. */
  private boolean hasKeptDatabase;

  WithinCatalog(long lastEntry) {
    this.lastEntry = lastEntry;
  }

  @Override
  public boolean test(ByteString command) {
    Entry entry = ShardReplay.feedEntryOf(command);
    if (entry.getSequence() > lastEntry) {
      hasKeptDatabase |= Changes.ending(entry).getSequence() != 0;
      return false;
    }
    return !hasKeptDatabase || !isGarbage(command);
  }

  private static boolean isGarbage(ByteString command) {
    return !CommitEntry.isOne(command)
        && Records.parse(DataCommand.parser(), Records.parse(Command.parser(), command).getOwn())
            .hasGarbage();
  }
}
