package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final FairQueue<String> queue = new FairQueue<>(1);

  @Test
  void aDatabaseWaitsForLittleOfAnothersBacklog() {
    add(1, "flood", 1_000);
    add(1, "quiet", 1);

    assertThat(queue.lengthFor(new Tenant(1, "flood"))).isEqualTo(queue.longest()).isEqualTo(1_001);
    assertThat(queue.lengthFor(new Tenant(1, "quiet"))).isEqualTo(6);
    assertThat(drain()).hasSize(1_001).element(5).isEqualTo("quiet");
    assertThat(queue.longest()).isZero();
  }

  @Test
  void theBusiestOfManyDatabasesKeepsItsOrderWithThem() {
    List<String> arrivals =
        IntStream.range(0, 3_000).mapToObj(i -> i % 3 == 0 ? "hot" : "db" + i).toList();
    arrivals.forEach(database -> add(1, database, 1));

    assertThat(queue.lengthFor(new Tenant(1, "new"))).isEqualTo(3_000);
    assertThat(drain()).isEqualTo(arrivals);
  }

  @Test
  void anAccountGainsNoTurnsByHavingManyDatabases() {
    List.of("a", "b", "c").forEach(database -> add(1, database, 1));
    add(2, "other", 2);

    assertThat(drain()).containsExactly("a", "other", "b", "other", "c");
  }

  @Test
  void onlyOneUrgentItemOfADatabasePassesTheOthersOfItsAccount() {
    add(1, "quiet", 1);
    for (int i = 0; i < 3; i++) {
      queue.add(new Tenant(1, "streams"), "streams", /* isUrgent= */ true);
    }

    assertThat(drain()).containsExactly("streams", "quiet", "streams", "streams");
  }

  @Test
  void aTenantThatMayNotRunIsPassedOverAndKeepsItsWork() {
    add(1, "full", 2);
    add(1, "quiet", 1);

    assertThat(queue.poll(it -> !it.database().equals("full"))).isEqualTo("quiet");
    assertThat(queue.peek(it -> !it.database().equals("full"))).isNull();
    assertThat(drain()).containsExactly("full", "full");
  }

  private void add(long account, String database, int count) {
    for (int i = 0; i < count; i++) {
      queue.add(new Tenant(account, database), database, /* isUrgent= */ false);
    }
  }

  private List<String> drain() {
    List<String> served = new ArrayList<>();
    while (queue.size() > 0) {
      served.add(queue.poll(_ -> true));
      queue.charge(1);
    }
    return served;
  }
}
