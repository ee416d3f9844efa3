package dev.flotilla.object;

import static org.assertj.core.api.Assertions.assertThat;

import dev.flotilla.host.OneDatabase;
import dev.flotilla.wire.catalog.Database;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** How often queries go to the store, on a host whose cache holds about 100 full pages. */
class PageLoadsTest extends OneDatabase {
  private static final String TABLES =
      "CREATE TABLE t AS SELECT 1 v; CREATE TABLE u AS SELECT 2 v; CREATE TABLE w AS SELECT 3 v";
  private static final String SUM = "SELECT t.v + u.v + w.v FROM t, u, w";

  @Test
  void fortySmallDatabasesFitInTheCacheAndEachComesBackInOneLoad() {
    List<Database> small = Stream.generate(rig::create).limit(40).toList();
    small.forEach(each -> rig.run(each, TABLES.split("; ")));
    assertThat(loadsToRead(small)).isZero();

    for (int commit = 0; commit < 10; commit++) {
      rig.run(database, fill(100));
    }
    assertThat(loadsToRead(small)).isEqualTo(small.size());
    assertThat(loadsToRead(small)).isZero();
  }

  @Test
  void aLookUpInALargeDatabaseLoadsOnlyItsLeaf() {
    rig.run(database, fill(400));
    String lookUp = "SELECT length(v) FROM t WHERE rowid = ";
    rig.number(database, lookUp + 1);
    long before = loads();
    for (int row = 10; row <= 200; row += 10) {
      assertThat(rig.number(database, lookUp + row)).isEqualTo(4000);
    }
    assertThat(loads() - before).isEqualTo(20);
  }

  private long loadsToRead(List<Database> databases) {
    long before = loads();
    databases.forEach(each -> assertThat(rig.number(each, SUM)).isEqualTo(6));
    return loads() - before;
  }

  private long loads() {
    return (long)
        world.context("a").metrics().get("flotilla.objects.page.loads").functionCounter().count();
  }
}
