package dev.flotilla.control.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.control.CatalogRig;
import dev.flotilla.protocol.BackupCalls;
import dev.flotilla.wire.backup.FeedQuery;
import dev.flotilla.wire.catalog.Route;
import dev.flotilla.wire.shard.Cursor;
import org.junit.jupiter.api.Test;

/** Calls that the sequencer answers before it has heard of their shard's commit. */
class EarlyAnswersTest {
  /** After an override, a create beyond that entry would be made again, empty. */
  @Test
  void aShardThatLostEntriesIsToldThatSuchACreateMayHaveBeenAcknowledged() {
    CatalogRig rig = CatalogRig.started();
    rig.world.network().dropIf(message -> message.body() instanceof Cursor);

    Route route = rig.world.await(rig.send(rig.creating("app").setAwaitsShard(true))).getRoute();

    FeedQuery query = FeedQuery.newBuilder().setShard(route.getShard()).build();
    assertThat(rig.world.await(rig.call(rig.sequencer(), BackupCalls.FEED, query)).getCommitted())
        .isGreaterThanOrEqualTo(route.getSequence());
  }
}
