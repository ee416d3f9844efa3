package dev.flotilla.catalog;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.flotilla.fleet.NodeContext;
import dev.flotilla.sim.Topologies;
import dev.flotilla.sim.World;
import dev.flotilla.storage.Batch;
import dev.flotilla.storage.Space;
import dev.flotilla.wire.feed.LogHeader;
import org.junit.jupiter.api.Test;

class FormatTest {
  @Test
  void aCatalogOfANewerFormatIsRefused() {
    NodeContext context = new World(1, Topologies.fleet(1, 1, 1)).context("site-1-a");
    byte[] header = LogHeader.newBuilder().setFormat(99).build().toByteArray();
    context.store().write(new Batch().put(Space.ROUTING, CatalogKeys.HEADER, header));

    assertThatIllegalStateException()
        .isThrownBy(() -> new CatalogLog(context, Space.ROUTING))
        .withMessageContaining("from a later release");
  }
}
