package dev.flotilla.backup.restore;

import com.google.protobuf.ByteString;
import dev.flotilla.backup.archive.ShardReplay;
import dev.flotilla.catalog.Changes;
import dev.flotilla.fleet.Shards;
import dev.flotilla.pages.CommitEntry;
import dev.flotilla.storage.Records;
import dev.flotilla.wire.catalog.Entry;
import dev.flotilla.wire.host.DataCommand;
import dev.flotilla.wire.shard.Command;
import java.util.function.UnaryOperator;

/**
 * Picks, from a shard's commands in order, those that a restored catalog allows. It passes over the
 * feed entries that the catalog lacks, and keeps all later writes to the databases that it has. A
 * command that is passed over comes out empty.
 */
public final class WithinCatalog implements UnaryOperator<ByteString> {
  private final CatalogCut cut;
  private final int shard;

  /** The shard went on to collect the pages of a database that now stays. */
  private boolean hasKeptDatabase;

  public WithinCatalog(CatalogCut cut, int shard) {
    this.shard = shard;
    this.cut = cut;
  }

  @Override
  public ByteString apply(ByteString command) {
    if (command.isEmpty()) {
      return command;
    }
    Entry entry = ShardReplay.feedEntryOf(command);
    boolean isBeyond = entry.getSequence() > cut.lastEntry();
    if (isBeyond || cut.undoes(entry)) {
      hasKeptDatabase |= Changes.ending(entry).getSequence() != 0;
      return isBeyond ? ByteString.EMPTY : placeOf(entry);
    }
    if (cut.equals(CatalogCut.NONE) || CommitEntry.isOne(command)) {
      return command;
    }
    Command parsed = Records.parse(Command.parser(), command);
    return !Shards.isLedger(shard) && dropsWhatMayStay(parsed) ? ByteString.EMPTY : command;
  }

  /** It does nothing, but lets the shard's next entry follow on. */
  private static ByteString placeOf(Entry entry) {
    return Command.newBuilder()
        .setEntry(entry.toBuilder().clearChange().clearRepeat())
        .build()
        .toByteString();
  }

  /** The ledger has the shard forget an account again, if that is deleted in this catalog too. */
  private boolean dropsWhatMayStay(Command command) {
    DataCommand own = Records.parse(DataCommand.parser(), command.getOwn());
    return own.hasForgetAccount() || (hasKeptDatabase && own.hasGarbage());
  }
}
