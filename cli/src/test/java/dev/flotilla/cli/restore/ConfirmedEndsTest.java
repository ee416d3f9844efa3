package dev.flotilla.cli.restore;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.flotilla.backup.archive.Point;
import dev.flotilla.cli.remote.ManagementClient;
import org.junit.jupiter.api.Test;

class ConfirmedEndsTest {
  private final ObjectNode status = ManagementClient.object().put("feed_sequence", 40);
  private final ObjectNode shard = status.putArray("shards").addObject().put("shard", 1000);
  private final ArrayNode replicas = shard.putArray("replicas");

  ConfirmedEndsTest() {
    shard.put("leader", "a").putArray("members").add("a").add("b").add("c");
    replica("a", "leader", 3).put("applied_index", 17);
  }

  @Test
  void leaderSpeaksForItsShardWhileMostMembersAreInItsTerm() {
    replica("b", "follower", 3).put("applied_index", 16);

    assertThat(ConfirmedEnds.ofShard(1000, status)).contains(Point.position(3, 17));
  }

  @Test
  void leaderThatMayHaveBeenDeposedDoesNot() {
    replica("b", "follower", 4);
    replica("c", "recovering", 3);
    replica("d", "follower", 3);

    assertThat(ConfirmedEnds.ofShard(1000, status)).isEmpty();
  }

  @Test
  void catalogHasComeAsFarAsAnyShardKnows() {
    replica("b", "follower", 3).put("feed_cursor", 42);

    assertThat(ConfirmedEnds.ofCatalog(status).getIndex()).isEqualTo(42);
  }

  private ObjectNode replica(String node, String role, long term) {
    return replicas.addObject().put("node", node).put("role", role).put("term", term);
  }
}
