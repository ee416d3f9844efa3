package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HeapPoolTest {
  private static final long MIB = 1 << 20;

  private final HeapPool heap = new HeapPool(400 * MIB, 100 * MIB);

  /** Their ceilings add up to four times the heap. */
  private final List<FairPool> children =
      Stream.generate(() -> heap.newChild(200 * MIB, FairShare.TWO_THIRDS)).limit(8).toList();

  @Test
  void oneDatabaseThatFillsEveryChildLeavesAQuarterForAnotherAccount() {
    fill(_ -> new Tenant(1, "heavy"));

    assertThat(heap.total()).isBetween(295 * MIB, 300 * MIB);
    assertThat(children.getLast().draw(Tenant.of(2), 64 * MIB)).isTrue();
  }

  @Test
  void andRoomForItsQuietSiblingInEach() {
    fill(_ -> new Tenant(1, "heavy"));

    assertThat(children).allMatch(child -> child.draw(new Tenant(1, "quiet"), MIB));
  }

  @Test
  void anAccountGainsLittleByUsingManyDatabases() {
    fill(i -> new Tenant(1, "db" + i));

    assertThat(heap.total()).isLessThanOrEqualTo(350 * MIB);
    assertThat(children.getLast().draw(Tenant.of(2), 32 * MIB)).isTrue();
  }

  @Test
  void aModestAccountHasRoomAfterOverdrafts() {
    children.getFirst().overdraw(Tenant.of(1), 450 * MIB);

    assertThat(children.getLast().draw(Tenant.of(2), 2 * MIB)).isTrue();
    assertThat(children.getLast().draw(Tenant.of(2), 10 * MIB)).isFalse();
  }

  @Test
  void anyNumberOfModestAccountsStayWithinTheReserve() {
    fill(Tenant::of);

    assertThat(heap.total()).isEqualTo(500 * MIB);
  }

  private void fill(IntFunction<Tenant> tenants) {
    for (int i = 0; i < 4_000; i++) {
      var _ = children.get(i % children.size()).draw(tenants.apply(i), MIB);
    }
  }
}
