package dev.flotilla.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import org.junit.jupiter.api.Test;

/** What stays in a large cache after a commit that has too many pages to be copied there. */
class CacheAfterCommitTest extends OneDatabase {
  @Override
  protected long objectMemoryBytes() {
    return 64 << 20;
  }

  @Test
  void unchangedPagesStayAndChangedOnesAreReadAfresh() {
    String changed = "SELECT count(*) FROM t WHERE v = printf('%4000s', '') AND rowid ";
    rig.run(database, fill(1000));
    assertThat(rig.number(database, changed + "> 0")).isZero();
    rig.run(database, "UPDATE t SET v = printf('%4000s', '') WHERE rowid > 400");

    double before = loads();
    assertThat(rig.number(database, changed + "< 400")).isZero();
    assertThat(loads()).isEqualTo(before);
    assertThat(rig.number(database, changed + "> 0")).isEqualTo(600);
  }

  private double loads() {
    return world
        .context("a")
        .metrics()
        .get("flotilla.objects.page.loads")
        .functionCounter()
        .count();
  }
}
