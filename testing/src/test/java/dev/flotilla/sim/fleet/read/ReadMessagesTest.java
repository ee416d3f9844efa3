package dev.flotilla.sim.fleet.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.sim.Machine;
import dev.flotilla.sim.fleet.OneShard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The messages between nodes that a read costs, by where it enters. */
class ReadMessagesTest {
  private static final Set<String> METHODS = Set.of("shard.query", "raft.leader.ack");

  private final OneShard shard = new OneShard();

  @AfterEach
  void close() {
    shard.close();
  }

  @Test
  void atTheLeaderItIsOneCall() {
    assertThat(messagesOfReadAt(shard.a)).containsExactly("raft.leader.ack", "raft.leader.ack");
  }

  @Test
  void atAFollowerItIsTheQueryAlone() {
    assertThat(messagesOfReadAt(shard.b)).containsExactly("shard.query", "shard.query");
  }

  @Test
  void elsewhereItIsBoth() {
    assertThat(messagesOfReadAt(shard.client))
        .containsExactly("shard.query", "raft.leader.ack", "raft.leader.ack", "shard.query");
  }

  private List<String> messagesOfReadAt(Machine edge) {
    shard.write(1);
    shard.world.await(shard.countAt(edge));
    shard.runSeconds(1);
    List<String> sent = new ArrayList<>();
    shard.world.network().observe(message -> sent.add(message.method().name()));
    assertThat(shard.world.await(shard.countAt(edge))).isEqualTo(1);
    return sent.stream().filter(METHODS::contains).toList();
  }
}
