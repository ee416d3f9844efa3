package dev.flotilla.sim.fleet.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.edge.manage.Deadline;
import dev.flotilla.protocol.ShardCalls;
import dev.flotilla.sim.fleet.OneShard;
import dev.flotilla.wire.catalog.Database;
import dev.flotilla.wire.control.ChangeDatabase;
import org.junit.jupiter.api.Test;

class LossyRotationTest {
  private int messages;

  @Test
  void aRotationSucceedsThoughItsFirstCallToTheShardIsLost() {
    try (OneShard shard = new OneShard()) {
      shard.world.network().dropIf(it -> it.method().equals(ShardCalls.ENFORCE) && messages++ == 0);
      var databases = shard.fleet.edge(shard.client).management().databases();
      var rotation = ChangeDatabase.newBuilder().setRotateTokens(true);
      Deadline now = new Deadline(shard.client.context().loop());

      Database rotated = shard.world.await(databases.change(shard.account, "app", rotation, now));

      assertThat(rotated.getTokenGeneration()).isPositive();
      assertThat(messages).isGreaterThan(1);
    }
  }
}
