package dev.flotilla.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.BytesValue;
import dev.flotilla.runtime.FleetLevel;
import dev.flotilla.runtime.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LevelExchangeTest {
  private static final Release OLD = new Release("old", 4, 4);
  private static final Release NEW = new Release("new", 4, 5);
  private static final Release NEWER = new Release("newer", 5, 6);
  private static final BytesValue NOTHING = BytesValue.getDefaultInstance();

  private final List<TestNode> nodes = new ArrayList<>();

  /** A node, and the levels with which it has marked its folder. */
  private final class End {
    final String name;
    final List<Integer> marks = new CopyOnWriteArrayList<>();
    final FleetLevel level;
    final TestNode node;

    End(String name, Release release, int current) {
      this.name = name;
      this.level = new FleetLevel(release, current, marks::add);
      this.node = new TestNode(new Identity(name, "secret", null), level, 0, Map.of());
      nodes.add(node);
    }

    void run(Runnable task) {
      CompletableFuture.runAsync(task, node.loop).join();
    }

    CompletableFuture<BytesValue> call(End other, Method<BytesValue, BytesValue> method) {
      run(() -> node.network.admit(other.name, other.node.address));
      other.run(() -> other.node.network.admit(name, node.address));
      return node.call(other.name, method, NOTHING);
    }
  }

  @AfterEach
  void close() {
    nodes.forEach(TestNode::close);
    assertThat(nodes).allMatch(node -> node.halts.isEmpty());
  }

  @Test
  void adjacentReleasesTalkAtTheOlderLevel() {
    End a = new End("a", OLD, 4);
    End b = new End("b", NEW, 4);

    a.call(b, TestNode.ECHO).join();
    b.call(a, TestNode.ECHO).join();

    assertThat(b.level.get()).isEqualTo(4);
    assertThat(b.marks).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNodeThatMissedTheFinalizeLearnsOfItInTheHandshake(boolean itDials) {
    End behind = new End("a", NEW, 4);
    End ahead = new End("b", NEW, 5);

    (itDials ? behind.call(ahead, TestNode.ECHO) : ahead.call(behind, TestNode.ECHO)).join();

    assertThat(behind.marks).containsExactly(5);
  }

  @Test
  void aFolderIsMarkedBeforeACallOfTheNewLevelArrives() throws InterruptedException {
    End a = new End("a", NEW, 4);
    End b = new End("b", NEW, 4);
    a.call(b, TestNode.ECHO).join();

    a.run(() -> a.level.raise(5));
    var _ = a.call(b, TestNode.HOLD);
    b.node.held.take();

    assertThat(b.marks).containsExactly(5);
  }

  @Test
  void aFolderIsMarkedBeforeAnAnswerOfTheNewLevelArrives() throws InterruptedException {
    End a = new End("a", NEW, 4);
    End b = new End("b", NEW, 4);
    CompletableFuture<List<Integer>> marksAtAnswer =
        a.call(b, TestNode.HOLD).thenApply(_ -> List.copyOf(a.marks));
    CompletableFuture<BytesValue> answer = b.node.held.take();

    b.run(() -> {
      b.level.raise(5);
      answer.complete(NOTHING);
    });

    assertThat(marksAtAnswer.join()).containsExactly(5);
  }

  @Test
  void aNodeThatWentBackDuringTheFinalizeGetsNothingMore() throws InterruptedException {
    End a = new End("a", OLD, 4);
    End b = new End("b", NEW, 4);
    CompletableFuture<BytesValue> call = a.call(b, TestNode.HOLD);
    CompletableFuture<BytesValue> answer = b.node.held.take();

    b.run(() -> {
      b.level.raise(5);
      answer.complete(NOTHING);
    });

    assertThatThrownBy(call::join)
        .hasMessageContaining("the fleet is at level 5, and this node has release old");
    assertThat(a.marks).isEmpty();
    assertThat(b.node.onLoop(() -> b.node.network.levelRefusals().get("a")))
        .isEqualTo("the fleet is at level 5, and a has release old, which runs only level 4");
  }

  @Test
  void anOldReleaseCannotJoinAFinalizedFleet() {
    End a = new End("a", OLD, 4);
    End b = new End("b", NEW, 5);

    assertThatThrownBy(a.call(b, TestNode.HOLD)::join).hasMessageContaining("at level 5");
    assertThatThrownBy(b.call(a, TestNode.HOLD)::join).hasMessageContaining("at level 5");
    assertThat(nodes).allMatch(node -> node.held.isEmpty());
  }

  @Test
  void anEmptyNodeThatSkippedAReleaseFinalizesNothing() {
    End a = new End("a", NEWER, 5);
    End b = new End("b", NEW, 4);

    assertThatThrownBy(a.call(b, TestNode.ECHO)::join).hasMessageContaining("b is at level 4");
    assertThatThrownBy(b.call(a, TestNode.ECHO)::join).hasMessageContaining("a has release newer");
    assertThat(b.marks).isEmpty();
  }
}
