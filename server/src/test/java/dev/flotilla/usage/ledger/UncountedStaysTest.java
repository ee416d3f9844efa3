package dev.flotilla.usage.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.wire.shard.Usage;
import dev.flotilla.wire.usage.DatabaseUsage;
import dev.flotilla.wire.usage.Holdings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** One database's stays. A finding is shown as its stay's number and the writes that it adds. */
class UncountedStaysTest {
  private Duration age = Duration.ofDays(1);
  private long takenOver;

  @Test
  void staysThatAddUpLeaveNothing() {
    assertThat(find(left(1, 0, 5), left(2, 5, 3), stay(3, 8, 1))).isEmpty();
  }

  @Test
  void aStayCountsWhatTheOneBeforeItHasLostAndTheNextDoesNotAgain() {
    assertThat(find(left(1, 0, 2), left(2, 5, 3), stay(3, 8, 1))).containsExactly("2: 3");
    assertThat(find(left(1, 0, 2), left(2, 2, 6), stay(3, 8, 1))).as("once mended").isEmpty();
  }

  @Test
  void soItDoesIfThatIsGoneAltogether() {
    assertThat(find(stay(2, 5, 1))).containsExactly("2: 5");
    assertThat(find(left(1, 0, 5), stay(3, 8, 1))).containsExactly("3: 3");
  }

  @Test
  void butNotWhatAShardHasTakenOverFromTheLedger() {
    takenOver = 4;

    assertThat(find(left(1, 0, 2), left(2, 5, 0), stay(3, 8, 1))).containsExactly("3: 2");
  }

  @Test
  void norAStayThatMayHaveBeenGivenUpByAge() {
    age = Duration.ofDays(500);

    assertThat(find(stay(2, 5, 1))).isEmpty();
    assertThat(find(left(2, 5, 1).clearInherited(), stay(3, 6, 1))).isEmpty();
    assertThat(find(left(2, 5, 1), stay(3, 8, 1))).containsExactly("3: 2");
  }

  @Test
  void norWhatAMoveBroughtThatWasUndone() {
    assertThat(find(left(2, 5, 1))).isEmpty();
    assertThat(find(left(1, 0, 9), left(2, 5, 1), stay(3, 9, 1))).isEmpty();
  }

  private List<String> find(DatabaseUsage.Builder... stays) {
    Holdings.Builder holdings = Holdings.newBuilder().setLost(writes(takenOver));
    List.of(stays).reversed().forEach(holdings::addMoved);
    Map<Long, Long> inherited = new HashMap<>();
    List.of(stays).forEach(it -> inherited.put(it.getSequence(), it.getInherited().getWrites()));
    return UncountedStays.among(Map.of(1_000, holdings.build()), age.toMillis()).stream()
        .map(found -> {
          long before = inherited.get(found.getSequence());
          return found.getSequence() + ": " + (before - found.getInherited().getWrites());
        })
        .toList();
  }

  private static DatabaseUsage.Builder left(long sequence, long inherited, long own) {
    return stay(sequence, inherited, own).setHasLeft(true);
  }

  private static DatabaseUsage.Builder stay(long sequence, long inherited, long own) {
    return DatabaseUsage.newBuilder()
        .setId("app")
        .setSequence(sequence)
        .setInherited(writes(inherited))
        .setUsage(writes(own));
  }

  private static Usage writes(long count) {
    return Usage.newBuilder().setWrites(count).build();
  }
}
