package dev.flotilla.limits;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FairPoolTest {
  private final FairPool pool = new FairPool(900);

  @Test
  void aDatabaseThatHasTakenItsShareLeavesRoomForTheNextOfItsAccount() {
    assertThat(fill(new Tenant(1, "greedy"))).isEqualTo(600);
    assertThat(fill(new Tenant(1, "next"))).isEqualTo(100);
  }

  @Test
  void anAccountOfManyDatabasesLeavesRoomForAnother() {
    for (int i = 0; i < 1_000; i++) {
      fill(new Tenant(1, "db" + i));
    }

    assertThat(pool.totalDrawn()).isLessThanOrEqualTo(720);
    assertThat(fill(new Tenant(2, "other"))).isGreaterThanOrEqualTo(120);
  }

  private int fill(Tenant tenant) {
    int drawn = 0;
    while (pool.draw(tenant, 1)) {
      drawn++;
    }
    return drawn;
  }
}
