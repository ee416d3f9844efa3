package dev.flotilla.raft;

import static dev.flotilla.raft.Rig.SHARD;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.flotilla.raft.recovery.CopyFile;
import dev.flotilla.raft.recovery.Restoration;
import dev.flotilla.sim.MemoryShelf;
import dev.flotilla.wire.raft.CopyPart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shard goes on from the copy of c, without writes that a has confirmed. */
final class SetAsideTest {
  private final Rig rig = Rig.ofThree();
  private final MemoryShelf shelf = rig.machine("a").disk().shelf;
  private Map<ByteString, ByteString> losingState = Map.of();

  /** The new history reaches the losing copy as entries, or as a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void theLosingCopyIsSavedBeforeItIsReplaced(int laterWrites) throws IOException {
    forkAfter(5);
    rig.write(laterWrites);

    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");

    assertThat(stateIn(shelf)).isEqualTo(losingState);
    assertThat(rig.status("a").getWarningsList())
        .singleElement()
        .asString()
        .contains("set-aside/" + shelf.names().getFirst());
  }

  @Test
  void soIsOneWhoseNodeIsNoLongerAMember() throws IOException {
    forkAfter(5);
    rig.moveTo(SHARD, List.of("b", "c", "d"));

    rig.loseNoMessages();
    rig.world.runUntil(() -> rig.state("a", SHARD).isEmpty());

    assertThat(stateIn(shelf)).isEqualTo(losingState);
  }

  @Test
  void soAreEntriesThatARestartedNodeNoLongerKnowsToBeCommitted() throws IOException {
    rig.loseMessagesOf("c");
    ByteString confirmed = rig.command();
    rig.world.await(rig.tally("a").write(confirmed));
    rig.machine("a").crash();
    rig.machine("a").restart();
    goOnFromC();

    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");

    assertThat(partsIn(shelf))
        .flatMap(CopyPart::getEntriesList)
        .map(Restoration::commandOf)
        .contains(confirmed);
  }

  @Test
  void alsoIfTheyGiveWayToAnEntryThatTheHeirNeverCommitted() throws IOException {
    rig.loseMessagesOf("a");
    var _ = rig.tally("a").write(rig.command());
    String leader = rig.awaitLeaderOtherThan("a");
    String witness = leader.equals("b") ? "c" : "b";
    ByteString confirmed = rig.command();
    rig.world.await(rig.tally(leader).write(confirmed));
    rig.loseMessagesOf(witness);
    rig.machine(witness).crash();
    rig.machine(witness).restart();
    rig.restartEmpty(leader);
    rig.runSeconds(3);
    rig.history(SHARD).forgetAfter(rig.tally("a").count());
    assertThat(rig.override(SHARD, List.of("a", leader))).isTrue();
    rig.write(1);

    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");

    assertThat(partsIn(rig.machine(witness).disk().shelf))
        .flatMap(CopyPart::getEntriesList)
        .map(Restoration::commandOf)
        .contains(confirmed);
  }

  @Test
  void withNoRoomTheCopyStaysAndTheStatusSaysWhy() throws IOException {
    forkAfter(5);
    rig.machine("a").disk().setRoom(0, 1L << 30);

    rig.loseNoMessages();
    rig.runSeconds(20);

    assertThat(rig.state("a", SHARD)).isEqualTo(losingState);
    assertThat(rig.status("a").getStuckList()).anyMatch(it -> it.endsWith("lacks the room"));

    rig.machine("a").disk().setRoom(1L << 30, 1L << 30);
    rig.awaitAgreement("a", "b", "c");
    assertThat(stateIn(shelf)).isEqualTo(losingState);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000})
  void aCopyThatWasOnlyBehindLeavesNothing(int laterWrites) {
    forkAfter(0);
    rig.write(laterWrites);

    rig.loseNoMessages();
    rig.awaitAgreement("a", "b", "c");
    rig.runSeconds(1);

    assertThat(shelf.names()).isEmpty();
  }

  private void forkAfter(int lostWrites) {
    rig.loseMessagesOf("c");
    rig.write(lostWrites);
    losingState = rig.state("a", SHARD);
    goOnFromC();
  }

  private void goOnFromC() {
    rig.loseMessagesOf("a");
    rig.restartEmpty("b");
    rig.runSeconds(3);
    rig.history(SHARD).forgetAfter(rig.tally("c").count());
    assertThat(rig.override(SHARD, List.of("c", "b"))).isTrue();
    rig.awaitLeaderOtherThan("a");
  }

  private static List<CopyPart> partsIn(MemoryShelf shelf) throws IOException {
    assertThat(shelf.names()).hasSize(1);
    List<CopyPart> parts = new ArrayList<>();
    CopyFile.read(shelf.open(shelf.names().getFirst()), parts::add);
    return parts;
  }

  static Map<ByteString, ByteString> stateIn(MemoryShelf shelf) throws IOException {
    Map<ByteString, ByteString> state = new HashMap<>();
    for (CopyPart part : partsIn(shelf)) {
      for (int i = 0; i < part.getKeysCount(); i++) {
        state.put(part.getKeys(i), part.getValues(i));
      }
    }
    return state;
  }
}
